//! Tests of the real replica: scripted rules and scenarios, a seeded simulation and a bounded model check.

mod adversary;
mod cluster;
mod node;
mod scenarios;
mod simulation;
mod support;
