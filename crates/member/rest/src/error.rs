//! The error responses.

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use utoipa::ToSchema;
use vireo_gateway::{
    api::{self, ApiError},
    front_end::BudgetExceeded,
};

const DEFAULT_RETRY_AFTER_MS: u32 = 250;

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// A stable name for the cause of an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ErrorCode {
    InvalidArgument,
    Unauthenticated,
    Forbidden,
    NotFound,
    MethodNotAllowed,
    Conflict,
    ChallengeNotStored,
    HeightNotReached,
    BodyTooLarge,
    InsufficientFunds,
    Refused,
    Overloaded,
    Unavailable,
}

impl ErrorCode {
    fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidArgument => StatusCode::BAD_REQUEST,
            Self::Unauthenticated => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::Conflict | Self::ChallengeNotStored => StatusCode::CONFLICT,
            Self::HeightNotReached => StatusCode::PRECONDITION_FAILED,
            Self::BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::InsufficientFunds | Self::Refused => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct Error {
    pub code: ErrorCode,
    /// For people. Its wording may change.
    pub message: String,
    /// Present if the same request may succeed after this time. `Retry-After` has it rounded up to seconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct ErrorResponse {
    pub error: Error,
}

impl Error {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        let is_transient =
            matches!(code, ErrorCode::HeightNotReached | ErrorCode::Overloaded | ErrorCode::Unavailable);
        Self {
            code,
            message: message.to_string(),
            retry_after_ms: is_transient.then_some(DEFAULT_RETRY_AFTER_MS),
        }
    }

    pub fn for_field(field: impl std::fmt::Display, cause: impl std::fmt::Display) -> Self {
        Self::new(ErrorCode::InvalidArgument, format!("{field}: {cause}"))
    }
}

impl From<ApiError> for Error {
    fn from(ApiError { code, message, retry_after_ms }: ApiError) -> Self {
        let code = match code {
            api::ErrorCode::Unauthorized => ErrorCode::Forbidden,
            api::ErrorCode::InvalidArgument => ErrorCode::InvalidArgument,
            api::ErrorCode::NotFound => ErrorCode::NotFound,
            api::ErrorCode::Conflict => ErrorCode::Conflict,
            api::ErrorCode::Overloaded => ErrorCode::Overloaded,
            api::ErrorCode::InsufficientFunds => ErrorCode::InsufficientFunds,
            api::ErrorCode::Refused => ErrorCode::Refused,
            api::ErrorCode::Unavailable => ErrorCode::Unavailable,
            api::ErrorCode::Timeout => {
                let message = format!("{message}; the outcome is unknown, so repeat the request unchanged");
                return Self::new(ErrorCode::Unavailable, message);
            }
        };
        Self { code, message, retry_after_ms }
    }
}

impl From<vireo_reports::UnknownAsset> for Error {
    fn from(error: vireo_reports::UnknownAsset) -> Self {
        Self::new(ErrorCode::Unavailable, error)
    }
}

impl From<BudgetExceeded> for Error {
    fn from(error: BudgetExceeded) -> Self {
        Self::new(ErrorCode::Overloaded, error)
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let (code, retry_after_ms) = (self.code, self.retry_after_ms);
        let mut response = (code.get_status(), Json(ErrorResponse { error: self })).into_response();
        let headers = response.headers_mut();
        headers.extend(retry_after_ms.map(|delay_ms| (header::RETRY_AFTER, delay_ms.div_ceil(1000).into())));
        if code == ErrorCode::Unauthenticated {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
