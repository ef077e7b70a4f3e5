//! The progress of a long operation, on standard error if that is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressState, ProgressStyle};

/// An operation that ends sooner shows nothing.
const DISPLAY_DELAY: Duration = Duration::from_millis(500);
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// Erases its line when dropped.
pub struct Progress {
    bar: ProgressBar,
    display: tokio::task::AbortHandle,
}

impl Progress {
    /// Counts items, which `label` describes, such as "records appended".
    pub fn start(label: &'static str, total: Option<u64>) -> Self {
        let template = match total {
            Some(_) => "{bar:30} {human_pos} of {human_len} {msg}, {rate}/s, {eta} left",
            None => "{spinner} {human_pos} {msg}, {rate}/s",
        };
        Self::start_with_template(template, label, total)
    }

    /// For an operation that has nothing to count.
    pub fn start_waiting(label: &'static str) -> Self {
        Self::start_with_template("{spinner} {msg}, {elapsed}", label, None)
    }

    fn start_with_template(template: &str, label: &'static str, total: Option<u64>) -> Self {
        let write_rate = |state: &ProgressState, writer: &mut dyn std::fmt::Write| {
            let _ = write!(writer, "{}", indicatif::HumanCount(state.per_sec() as u64));
        };
        let style = ProgressStyle::with_template(template).expect("the template is a constant");
        let bar = ProgressBar::with_draw_target(total, ProgressDrawTarget::hidden())
            .with_style(style.with_key("rate", write_rate))
            .with_message(label)
            .with_finish(ProgressFinish::AndClear);
        let displayed_bar = bar.clone();
        let display = tokio::spawn(async move {
            tokio::time::sleep(DISPLAY_DELAY).await;
            displayed_bar.set_draw_target(ProgressDrawTarget::stderr());
            while !displayed_bar.is_hidden() && !displayed_bar.is_finished() {
                displayed_bar.tick();
                tokio::time::sleep(TICK_INTERVAL).await;
            }
        });
        Self { bar, display: display.abort_handle() }
    }

    pub fn add_items(&self, count: usize) {
        self.bar.inc(count as u64);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.display.abort();
        self.bar.finish_and_clear();
    }
}
