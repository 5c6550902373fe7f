//! The plot of `orbital plan optimize`.

use orbital_planner::OptimizeReport;
use plotters::prelude::*;

const BASELINE_COLOR: RGBColor = RGBColor(0xd5, 0x5e, 0x00);
const OPTIMIZED_COLOR: RGBColor = RGBColor(0x00, 0x72, 0xb2);
const BOUND_COLOR: RGBColor = RGBColor(0x70, 0x70, 0x70);

/// Returns an SVG document with the wait as planned against the time of submission.
pub fn plot_waits(report: &OptimizeReport) -> anyhow::Result<String> {
    let OptimizeReport { baseline, optimized, first_submit_s, last_submit_s, lower_bound_p99_s, .. } = report;
    let bound_samples = vec![(*first_submit_s, *lower_bound_p99_s), (*last_submit_s, *lower_bound_p99_s)];
    let series = [
        ("Baseline", &baseline.samples, baseline.as_planned.p99_s, BASELINE_COLOR),
        ("Optimized", &optimized.samples, optimized.as_planned.p99_s, OPTIMIZED_COLOR),
        ("Lower bound", &bound_samples, *lower_bound_p99_s, BOUND_COLOR),
    ];
    let convert_samples = |samples: &[(f64, f64)]| -> Vec<(f64, f64)> {
        let finite = samples.iter().filter(|(_, wait_s)| wait_s.is_finite());
        finite.map(|(time_s, wait_s)| (time_s / 3600.0, wait_s / 3600.0)).collect()
    };
    let points = series.iter().flat_map(|(_, samples, ..)| convert_samples(samples));
    let max_wait_h = points.map(|(_, wait_h)| wait_h).fold(0.1, f64::max);

    let mut document = String::new();
    let area = SVGBackend::with_string(&mut document, (900, 380)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .margin(15)
        .x_label_area_size(45)
        .y_label_area_size(55)
        .build_cartesian_2d(first_submit_s / 3600.0..last_submit_s / 3600.0, 0.0..max_wait_h * 1.05)?;
    (chart.configure_mesh())
        .max_light_lines(0)
        .label_style(("sans-serif", 16))
        .x_desc("Time of submission (hours)")
        .y_desc("Wait for the root proof (hours)")
        .draw()?;
    for (name, samples, p99_s, color) in series {
        (chart.draw_series(LineSeries::new(convert_samples(samples), color.stroke_width(2)))?)
            .label(format!("{name}: p99 {:.2} h", p99_s / 3600.0))
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], color.stroke_width(2)));
    }
    (chart.configure_series_labels())
        .position(SeriesLabelPosition::LowerRight)
        .label_font(("sans-serif", 16))
        .background_style(WHITE)
        .draw()?;
    area.present()?;
    drop((chart, area));
    Ok(document)
}
