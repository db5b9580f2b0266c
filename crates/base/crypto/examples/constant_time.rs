//! Computes with secrets that Valgrind's memcheck takes as undefined, so that it reports each branch or address that
//! depends on one. `scripts/check-constant-time.sh` runs it. The argument `control` adds a variable-time operation.

use std::hint::black_box;
use std::process::Command;

use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use vireo_crypto::{
    Backend, Blinding, Digest, Opening, PRICE_SCALE, Product, ProofScheme, Relation, Secret, SigningKey,
    commit_all, prove, sign_all,
};
use vireo_kernel::curve::{CombTable, Integer, SubsetTable};

const ITEM_COUNT: usize = 24;

/// Marks `value` through Valgrind's monitor, since a client request would need `unsafe`.
fn mark_undefined<T: ?Sized>(value: &mut T) {
    let mut monitor = Command::new("vgdb")
        .args([&format!("--pid={}", std::process::id()), "--max-invoke-ms=0", "make_memory", "undefined"])
        .args([format!("{:p}", black_box(&raw mut *value).cast::<u8>()), size_of_val(value).to_string()])
        .spawn()
        .expect("Valgrind is installed");
    // Valgrind polls for commands only while this process runs.
    while monitor.try_wait().expect("vgdb was started").is_none() {}
    assert!(monitor.wait().is_ok_and(|status| status.success()), "this process must run under Valgrind");
    black_box(value);
}

/// Proves a true relation whose amounts and blindings are undefined. The masks derive from them, and so are too.
fn prove_secret_relation(product_count: usize, rng: &mut ChaCha20Rng) {
    let mut inputs: Vec<_> = ([3, 2 * PRICE_SCALE, 7, 1].into_iter().cycle().take(7 * product_count + 2))
        .map(|amount| (amount, Blinding::generate(rng)))
        .collect();
    mark_undefined(&mut inputs[..]);
    let create_product =
        |first| Product { quantity: first, price: first + 1, cash: first + 2, accrued: first + 3 };
    let relation = Relation {
        values: inputs.into_iter().map(|(amount, blinding)| Opening::new(amount, blinding)).collect(),
        products: (0..product_count).map(|index| create_product(4 * index)).collect(),
    };
    black_box(prove(ProofScheme::Bits, &Digest::default(), &relation, rng).expect("the relation holds"));
}

fn main() {
    let Backend::Kernel(kernel) = Backend::get_current() else {
        panic!("the backend must be one of the kernel")
    };
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let encodings = [(); ITEM_COUNT].map(|()| Opening::new(0, Blinding::generate(rng)).commit().0);
    let bases = kernel.decode_ristretto(&encodings).expect("the encodings are valid");
    let subsets = SubsetTable::create_all(kernel, &bases);
    let comb = CombTable::new(kernel, bases[0]);

    let mut inputs: ([[u8; 32]; ITEM_COUNT], [Integer; ITEM_COUNT]) = rng.random();
    mark_undefined(&mut inputs);
    let (secrets, scalars) = (inputs.0.map(Secret::from_bytes), inputs.1);
    let keys = secrets.each_ref().map(SigningKey::from_secret);
    for count in [1, 2, 3, 5, ITEM_COUNT] {
        let scalars = &scalars[..count];
        let blindings = Secret::derive_blindings("blinding", secrets.iter().zip(scalars));
        let openings =
            scalars.iter().zip(blindings).map(|(scalar, blinding)| Opening::new(scalar[0], blinding));
        black_box(commit_all(&Vec::from_iter(openings)));
        black_box(sign_all(&Vec::from_iter(keys[..count].iter().map(|key| (key, Digest::default())))));

        let rows: Vec<_> = scalars.iter().map(|scalar| &scalar[..]).collect();
        let subset_sums = kernel.sum_subsets(&Vec::from_iter(&subsets), 4, &rows);
        let signed_products = kernel.combine_rows(&[(&comb, 256)], scalars);
        let sum = kernel
            .combine_secret(&Vec::from_iter(&subsets[..count.div_ceil(SubsetTable::BASE_COUNT)]), scalars);
        black_box((sum + subset_sums[0]).is_ristretto_equal(&(sum - signed_products[0])));
    }
    for product_count in [0, 1, 9, 129] {
        prove_secret_relation(product_count, rng);
    }
    if std::env::args().any(|argument| argument == "control") {
        black_box(kernel.combine_public(&mut scalars.into_iter().zip(bases).take(1)));
    }
}
