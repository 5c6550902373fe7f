//! A quick, seeded run of every fuzz target. `tools/run_fuzzer.sh` runs them with coverage guidance.

use orbital_fuzz_targets::{TARGETS, list_seeds};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn survive_mutated_seeds() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for seed in list_seeds() {
        for _ in 0..300 {
            let mut input = seed.clone();
            let index = random.random_range(0..input.len());
            match random.random_range(0..4) {
                0 => input.truncate(index),
                1 => input[index..].iter_mut().take(8).for_each(|byte| *byte = 0xff),
                _ => input[index] ^= 1 << random.random_range(0..8),
            }
            for target in TARGETS {
                let result = std::panic::catch_unwind(|| (target.run_input)(&input));
                assert!(result.is_ok(), "target {} failed on {input:02x?}", target.name);
            }
        }
    }
}
