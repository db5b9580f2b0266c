//! What the id of a new order or payment must satisfy. A stored one can still be read, cancelled and repeated.

use vireo_identity::check_unambiguous_id;

use crate::{
    api::ApiError,
    context::{check_id, create_argument_error},
};

pub(crate) fn check_new_id(field: &str, id: &str) -> Result<(), ApiError> {
    check_id(field, id)?;
    check_unambiguous_id(id)
        .map_err(|reason| create_argument_error(format!("invalid {field} {id:?}: {reason}")))
}
