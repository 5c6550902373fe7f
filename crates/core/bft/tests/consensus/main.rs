//! Tests of the real replica: scripted rules and scenarios, a seeded simulation and a bounded model check.

mod adversary;
mod cluster;
mod model_check;
mod node;
mod rules;
mod scenarios;
mod scripted;
mod simulation;
mod support;
