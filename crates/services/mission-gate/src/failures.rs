//! Rate-limited warnings.

/// Warns at the first, second, fourth, eighth... failure, so that a flood cannot fill the log.
#[derive(Default)]
pub(crate) struct FailureCounter(u64);

impl FailureCounter {
    pub fn report_failure(&mut self, description: std::fmt::Arguments<'_>) {
        self.0 += 1;
        if self.0.is_power_of_two() {
            tracing::warn!(failure_count = self.0, "{description}");
        }
    }
}
