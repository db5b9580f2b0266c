//! A dealer's answers.

use axum::Json;
use futures_util::{FutureExt, future::join_all};
use vireo_crypto::Digest;

use crate::{
    error::{Error, ErrorResponse, Result},
    extract::{Body, Caller, EmptyBody, NoFields, Path, Query},
    model::{Answer, AnswerResult, AnswerResults, Answers, NewQuote, Quote},
};

const MAX_ANSWERS: usize = 256;

/// Answer a request with a quote
///
/// A request takes one answer. If the dealer cannot fund the quote, or it breaks one of the dealer's limits, the
/// gateway declines the request instead and the status says why.
#[utoipa::path(post, path = "/v1/requests/{request_id}/quote", tag = "dealers",
    params(("request_id" = String, Path, pattern = "^[0-9a-f]{64}$")), request_body = NewQuote,
    responses(
        (status = 200, description = "The quote's status.", body = Quote),
        (status = 404, description = "`not_found`: the request has expired.", body = ErrorResponse),
        (status = 409, description = "`conflict`: the request has another answer.", body = ErrorResponse),
    ))]
pub(super) async fn submit_quote(
    caller: Caller,
    Path(request_id): Path<Digest>,
    _: Query<NoFields>,
    Body(quote): Body<NewQuote>,
) -> Result<Json<Quote>> {
    send_answer(&caller, request_id, Some(quote)).await.map(Json)
}

/// Decline a request
///
/// An auction closes as soon as every dealer has answered, so a decline saves the client the quote timeout.
#[utoipa::path(post, path = "/v1/requests/{request_id}/decline", tag = "dealers",
    params(("request_id" = String, Path, pattern = "^[0-9a-f]{64}$")),
    responses(
        (status = 200, description = "The request is declined.", body = Quote),
        (status = 404, description = "`not_found`: the request has expired.", body = ErrorResponse),
        (status = 409, description = "`conflict`: the request has a quote.", body = ErrorResponse),
    ))]
pub(super) async fn decline_request(
    caller: Caller,
    Path(request_id): Path<Digest>,
    _: Query<NoFields>,
    _: EmptyBody,
) -> Result<Json<Quote>> {
    send_answer(&caller, request_id, None).await.map(Json)
}

/// Answer several requests at once
///
/// A list of orders reaches a dealer as a burst of requests, which share one quote timeout. Each answer succeeds or
/// fails by itself, as a request to `/quote` or `/decline` would.
#[utoipa::path(post, path = "/v1/answers", tag = "dealers", request_body = Answers,
    responses((status = 200, description = "The result of each answer.", body = AnswerResults)))]
pub(super) async fn submit_answers(
    caller: Caller,
    _: Query<NoFields>,
    Body(Answers { answers }): Body<Answers>,
) -> Result<Json<AnswerResults>> {
    if answers.len() > MAX_ANSWERS {
        return Err(Error::for_field(
            "answers",
            format!("expected at most {MAX_ANSWERS}, got {}", answers.len()),
        ));
    }
    let acquire_permit = |_| caller.acquire_request_permit(&caller.identity.member);
    let _permits: Vec<_> = answers.iter().map(acquire_permit).collect::<Result<_>>()?;
    let calls = answers.into_iter().map(|Answer { request_id, quote }| {
        send_answer(&caller, request_id, quote).map(move |result| match result {
            Ok(quote) => AnswerResult { request_id, quote: Some(quote), error: None },
            Err(error) => AnswerResult { request_id, quote: None, error: Some(error) },
        })
    });
    Ok(Json(AnswerResults { results: join_all(calls).await }))
}

/// Declines the request if `quote` is `None`.
async fn send_answer(caller: &Caller, request_id: Digest, quote: Option<NewQuote>) -> Result<Quote> {
    let (client, member) = (&caller.client, caller.get_member());
    let state = match quote {
        Some(quote) => {
            let instruments = client.list_request_instruments(member.clone(), request_id).await?;
            let prices = quote.parse_prices(&caller.get_market(), &instruments)?;
            client.submit_expiring_quote(member, request_id, prices, quote.lifetime_ms).await?
        }
        None => client.decline_request(member, request_id).await?,
    };
    Ok(Quote::new(request_id, state))
}
