//! The threads that share the hashing and the table lookups of a large block.

use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};

const THREAD_COUNT: usize = 4;

/// Starts the pool on first use. In the global pool, a block would wait behind verification jobs.
pub fn get_execution_pool() -> &'static ThreadPool {
    static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
        let builder =
            ThreadPoolBuilder::new().num_threads(THREAD_COUNT).thread_name(|_| "execution".to_owned());
        builder.build().expect("cannot start the threads of the execution pool")
    });
    &POOL
}
