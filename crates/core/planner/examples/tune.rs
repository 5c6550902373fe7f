fn main() {
    let d = std::env::args().nth(1).unwrap();
    let r = |n: &str| {
        orbital_contact_plan::ContactPlan::parse(&std::fs::read_to_string(format!("{d}/{n}.ionrc")).unwrap()).unwrap()
    };
    let p = orbital_planner::optimize::experiment(&r("opportunities"), &r("baseline"));
    if let Some(o) = std::env::args().nth(2) {
        std::fs::write(o, p.format_ionrc()).unwrap();
    }
}
