//! An atomic replacement keeps what an operator has set on the path.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink},
};

use vireo_runtime::{read_json, read_secret_json, write_json, write_secret_json};

#[test]
fn replace_the_target_of_a_link_and_refuse_a_link_without_one() {
    let directory = tempfile::tempdir().unwrap();
    let [link, volume, target] =
        ["members.json", "volume", "volume/seeds.json"].map(|name| directory.path().join(name));
    symlink("volume/seeds.json", &link).unwrap();
    write_secret_json(&link, &1).unwrap_err();
    fs::create_dir(volume).unwrap();
    write_secret_json(&target, &2).unwrap();

    write_secret_json(&link, &3).unwrap();

    assert_eq!((link.is_symlink(), read_secret_json::<u8>(&target).unwrap()), (true, 3));
}

#[test]
fn keep_the_owner_and_mode_of_a_replaced_file_unless_that_exposes_a_secret() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("addresses.json");
    let read_attributes =
        || path.metadata().map(|metadata| (metadata.uid(), metadata.gid(), metadata.mode() & 0o777)).unwrap();
    write_json(&path, &1).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    if read_attributes().0 == 0 {
        chown(&path, Some(1_234), Some(5_678)).unwrap();
    }
    let (user, group, _) = read_attributes();

    write_json(&path, &2).unwrap();
    assert_eq!((read_attributes(), read_json::<u8>(&path).unwrap()), ((user, group, 0o640), 2));
    write_secret_json(&path, &3).unwrap();
    assert_eq!(read_attributes(), (user, group, 0o600));
}
