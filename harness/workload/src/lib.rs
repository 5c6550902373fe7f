//! Generates ground load, injects faults and checks every answer.
