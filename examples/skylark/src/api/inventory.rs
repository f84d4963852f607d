//! `/v1/flights/{id}`, `/v1/hotels/{id}`, `/v1/cars/{id}` and `/v1/travelers/{id}`.

use hyper::HeaderMap;
use tidewater::{
    Client, ClientError, Progress, Unavailable, Until,
    http::{Problem, RequestBody, StatusCode},
};
use xxhash_rust::xxh3::xxh3_128;

use super::{Reply, body, validate};
use crate::{
    services::{CAPACITY_IS_FIXED, car, hotel, loyalty, pricing, seat_hold},
    wire::{Id, StockReply, TravelerReply},
    workflows::inventory::{Kind, PUT_IN_TURN, StockChange, TAKE_TURN},
};

/// The change is sent only once its turn is known here. So a try that is answered 503, or whose client has hung up,
/// either changes nothing, or has an earlier turn than any request that comes after it. A hang-up may never arrive, so a try
/// also stops if a later request has overtaken it, or an earlier one has got a later turn.
pub async fn put(client: &Client, kind: Kind, id: Id, headers: &HeaderMap, body: &mut RequestBody) -> Reply {
    let stock = validate::stock(body::read(body).await?)?;
    // Without a key each try is a change of its own, since a price may return to an earlier one.
    let this_try = format!("stock:{}", uuid::Uuid::new_v4().simple());
    let key = headers.get("idempotency-key").filter(|key| !key.is_empty());
    let keyed = key.map(|key| format!("stock:{kind:?}:{id}:{:032x}", xxh3_128(key.as_bytes())));
    let change = StockChange { kind, id, stock };
    let turn = result(client.start(&TAKE_TURN, keyed.as_ref().unwrap_or(&this_try), &change, Until::Ended).await)?;
    // A key keeps its first turn, so its next try would be stopped too.
    let new_turn = keyed.is_none().then_some(turn);
    client.supersede(&TAKE_TURN, &format!("stock:{kind:?}:{}", change.id), new_turn).await?;
    result(client.start(&PUT_IN_TURN, &this_try, &(change, turn), Until::Ended).await)?;
    Ok(body::reply(StatusCode::OK, &stock))
}

fn result<Output>(progress: Result<Progress<Output>, ClientError>) -> Result<Output, Problem> {
    match progress {
        Ok(Progress::Ended { result: Ok(output), .. }) => Ok(output),
        Ok(Progress::Ended { result: Err(failure), .. }) if failure.reason() == CAPACITY_IS_FIXED => {
            Err(Problem::new(StatusCode::CONFLICT, "the capacity cannot change; send the one that it has"))
        }
        // A run that was killed may have made its change, and a 4xx would deny that.
        Ok(Progress::Ended { result: Err(failure), .. }) => {
            Err(Problem::new(StatusCode::INTERNAL_SERVER_ERROR, failure.to_string()))
        }
        Ok(Progress::Running) => Err(ClientError::Unavailable(Unavailable::TimedOut).into()),
        Err(ClientError::Conflict) => {
            Err(Problem::new(StatusCode::CONFLICT, "this `Idempotency-Key` was sent with another body; pick a new one"))
        }
        Err(error) => Err(error.into()),
    }
}

pub async fn get(client: &Client, kind: Kind, id: Id) -> Reply {
    let found = match kind {
        Kind::Flight => flight(client, &id).await?,
        Kind::Hotel => client.query(&hotel::SHOW, &id, &id).await?,
        Kind::Car => client.query(&car::SHOW, &id, &id).await?,
    };
    let found = found.ok_or_else(|| Problem::not_found("nothing is on sale under this id; PUT it first"))?;
    Ok(body::reply(StatusCode::OK, &found))
}

async fn flight(client: &Client, id: &Id) -> Result<Option<StockReply>, ClientError> {
    let Some((flight, held)) = client.query(&seat_hold::SHOW, id, id).await? else { return Ok(None) };
    let price = client.query(&pricing::SHOW, id, id).await?.unwrap_or(flight.opening_price);
    Ok(Some(StockReply { capacity: flight.capacity, price, held }))
}

pub async fn get_traveler(client: &Client, id: Id) -> Reply {
    let points = client.query(&loyalty::BALANCE, &id, &id).await?;
    Ok(body::reply(StatusCode::OK, &TravelerReply { points }))
}
