//! Turns utilization into [`CpuPressure`].
//!
//! The controller is proportional, and has no integral term. The processes of one machine read the same utilization, so
//! they settle at the same pressure whenever they started. Integrators would drift apart, until some had the longest
//! intervals and others the shortest.

use std::time::Duration;

use super::CpuPressure;

/// Points of utilization and level, between which the level is linear.
type Curve = [(f64, f64)];

/// A batch's fixed cost falls with the inverse of its interval, while an order waits about 3 ms for each percent of pressure.
/// So a machine that is half idle delays nothing, and the last 35% pay only on a saturated one.
const MACHINE_CURVE: &Curve = &[(0.50, 0.0), (0.90, 0.65), (1.0, 1.0)];
/// For one thread, which limits a node that has a machine of its own.
const THREAD_CURVE: &Curve = &[(0.60, 0.0), (1.0, 1.0)];
/// The time constant of a rise. A backlog grows until the batches do.
const RISE_TIME: Duration = Duration::from_millis(400);
/// The time constant of a fall. It is several times the delay of the loop, which prevents oscillation.
const FALL_TIME: Duration = Duration::from_secs(2);

/// Shares of one sampling period, from 0 to 1.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Utilization {
    /// The time in which the CPUs that the process may use were not idle.
    pub machine: f64,
    /// The time in which the busiest thread ran or waited for a CPU. The wait reveals a container's CPU quota.
    pub thread: f64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Controller {
    /// From 0 to 1.
    level: f64,
}

impl Controller {
    pub const IDLE: Self = Self { level: 0.0 };

    /// Returns the state after a period of `elapsed` with `utilization`.
    pub fn apply_sample(self, utilization: Utilization, elapsed: Duration) -> Self {
        let target = interpolate_level(MACHINE_CURVE, utilization.machine)
            .max(interpolate_level(THREAD_CURVE, utilization.thread));
        let time_constant = if target > self.level { RISE_TIME } else { FALL_TIME };
        Self { level: target + (self.level - target) * (-elapsed.div_duration_f64(time_constant)).exp() }
    }

    pub fn get_pressure(self) -> CpuPressure {
        CpuPressure::from_percent((100.0 * self.level).round() as u64)
    }
}

fn interpolate_level(curve: &Curve, share: f64) -> f64 {
    let compute_increase = |&[(start, low), (end, high)]: &[(f64, f64); 2]| {
        (high - low) * ((share - start) / (end - start)).clamp(0.0, 1.0)
    };
    curve.array_windows().map(compute_increase).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(250);

    fn compute_percent(start: Controller, machine: f64, thread: f64, elapsed: Duration) -> u64 {
        start.apply_sample(Utilization { machine, thread }, elapsed).get_pressure().get_percent()
    }

    #[test]
    fn settle_at_the_higher_of_the_two_targets() {
        let settle = |machine, thread| compute_percent(Controller::IDLE, machine, thread, 100 * FALL_TIME);
        assert_eq!(
            [0.0, 0.35, 0.5, 0.66, 0.9, 1.0].map(|machine| settle(machine, 0.0)),
            [0, 0, 0, 26, 65, 100]
        );
        assert_eq!([0.6, 0.8, 1.0, 1.1].map(|thread| settle(0.0, thread)), [0, 50, 100, 100]);
        assert_eq!(settle(0.66, 0.8), 50);
        assert_eq!(settle(0.9, 0.8), 65);
    }

    #[test]
    fn rise_within_a_second_and_fall_over_several() {
        let (saturated, second) = (Controller { level: 1.0 }, Duration::from_secs(1));
        assert!(compute_percent(Controller::IDLE, 1.0, 0.0, second) > 90);
        assert!(compute_percent(saturated, 0.0, 0.0, second) > 50);
        assert_eq!(compute_percent(saturated, 0.0, 0.0, 15 * second), 0);
    }

    /// Each process uses its share of `marginal_share` of the machine, and of `batch_share` at the shortest of intervals
    /// that grow eightfold. The utilization follows the pressure one period late.
    #[test]
    fn converge_without_oscillation_from_different_states() {
        for (marginal_share, batch_share) in [(0.05, 0.3), (0.25, 0.6), (0.3, 2.0), (0.6, 1.0), (0.75, 1.5)] {
            let mut controllers: Vec<_> =
                (0..=10).map(|index| Controller { level: f64::from(index) / 10.0 }).collect();
            let mut machine = 0.0;
            let mut late_percents = Vec::new();
            for period_index in 0..120 {
                let batch_rates = controllers.iter().map(|controller| 1.0 / (1.0 + 7.0 * controller.level));
                let demand =
                    marginal_share + batch_share * batch_rates.sum::<f64>() / controllers.len() as f64;
                for controller in &mut controllers {
                    *controller = controller.apply_sample(Utilization { machine, thread: 0.0 }, PERIOD);
                    late_percents
                        .extend((period_index >= 60).then(|| controller.get_pressure().get_percent()));
                }
                machine = demand.min(1.0);
            }
            let spread = late_percents.iter().max().unwrap() - late_percents.iter().min().unwrap();
            assert!(spread <= 1, "the pressure spreads over {spread}% at batch_share {batch_share}");
            assert!(machine < 1.0, "the utilization is {machine} at batch_share {batch_share}");
        }
    }
}
