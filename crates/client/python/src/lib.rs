//! The Python module `orbital_ledger._native`; `python/orbital_ledger/_native.pyi` has its types.
//!
//! Structured values cross the boundary as JSON text. Python therefore uses the same parser as the command line, and
//! a new entry kind or registry field needs no change here.

mod batch;
mod durable;
mod orders;
mod signing;
mod verifier;

use pyo3::{exceptions::PyValueError, prelude::*};
use serde::{Serialize, de::DeserializeOwned};

#[pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        batch::Batch,
        durable::DurableSubmitter,
        orders::{OrderCodec, split_submissions, verify_campaign},
        signing::{
            SigningKey, compute_command_id, create_cancellation, create_confirmation, list_cancelled_ids,
            normalize_entries, plan_cancellations,
        },
        verifier::{Genesis, Verifier},
    };
}

fn create_value_error(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

fn parse_json<T: DeserializeOwned>(parameter_name: &str, text: &str) -> PyResult<T> {
    serde_json::from_str(text).map_err(|error| create_value_error(format!("invalid {parameter_name}: {error}")))
}

fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("all map keys are numbers or strings")
}
