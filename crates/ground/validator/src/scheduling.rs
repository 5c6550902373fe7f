//! Tells the kernel which threads a receipt waits for.

pub(crate) fn x(name: &str) -> u64 {
    orbital_ledger::x(name)
}

/// Lets the calling thread preempt others when it wakes.
pub(crate) fn shorten_time_slice() {
    if x("X_SLICE") > 0 {
        set_attributes(libc::SCHED_OTHER, x("X_SLICE") * 1000);
    }
}
pub(crate) fn set_background() {
    if x("X_IDLE") > 0 {
        set_attributes(libc::SCHED_IDLE, 0);
    }
}

fn set_attributes(policy: i32, slice_ns: u64) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: slice_ns,
        sched_deadline: 0,
        sched_period: 0,
    };
    #[allow(unsafe_code)]
    // SAFETY: the kernel reads `attributes.size` bytes of `attributes`, which outlives the call.
    let _best_effort = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
