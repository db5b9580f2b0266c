//! The venues that each member trusts with its plaintext.
//!
//! The lists are in a file beside the members file, not in the log: an old or empty data directory would otherwise
//! show a member's orders and notes to venues that it has excluded.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use serde::{Deserialize, Serialize};
use vireo_market::MemberId;
use vireo_protocol::VenueId;
use vireo_runtime::{FileError, FormatVersion, Priority, read_json, write_secret_json};

use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, Reply, Setting},
    context::{CallResult, Caller, Completed, Completion, Context, create_argument_error},
};

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct VenuesFile {
    version: FormatVersion<1>,
    members: BTreeMap<MemberId, BTreeSet<VenueId>>,
}

#[derive(Default)]
pub(crate) struct VenueLists {
    file: VenuesFile,
    /// `None` in a simulation.
    path: Option<PathBuf>,
    is_saving: bool,
}

impl VenueLists {
    /// An absent file holds no list.
    pub fn open(path: PathBuf) -> Result<Self, FileError> {
        let is_present = path.try_exists().map_err(FileError::from_io(&path))?;
        let file = if is_present { read_json(&path)? } else { VenuesFile::default() };
        Ok(Self { file, path: Some(path), is_saving: false })
    }
}

impl Context {
    /// Returns `None` if the account's member has no list.
    pub fn get_venue_list(&self, account: AccountIndex) -> Option<&BTreeSet<VenueId>> {
        self.venue_lists.file.members.get(self.accounts[account].member.as_ref()?)
    }

    pub fn is_venue_trusted(&self, account: AccountIndex, venue: VenueId) -> bool {
        self.get_venue_list(account).is_none_or(|list| list.contains(&venue))
    }
}

pub(crate) fn get_venues(context: &Context, account: AccountIndex) -> Reply {
    Reply::Venues(context.get_venue_list(account).into_iter().flatten().copied().collect())
}

/// Fails if the account's list has too few active venues for `path_count` paths.
pub(crate) fn check_path_count(
    context: &Context,
    account: AccountIndex,
    path_count: u8,
) -> Result<(), ApiError> {
    let Some(list) = context.get_venue_list(account) else { return Ok(()) };
    let venue_count = list.iter().filter(|venue| context.configuration.is_venue_active(**venue)).count();
    (venue_count >= path_count.into()).then_some(()).ok_or_else(|| {
        let message = format!(
            "path_count is {path_count}, but the member's venue list has {venue_count} active venues"
        );
        ApiError::new(ErrorCode::Refused, message)
    })
}

/// Saves the new list on a worker. [`finish_saving`] applies it and replies.
pub(crate) fn set_venues(
    context: &mut Context,
    caller: Caller,
    member: MemberId,
    account: AccountIndex,
    venues: Vec<VenueId>,
) -> CallResult {
    if let Some(venue) = venues.iter().find(|venue| !context.configuration.is_venue_active(**venue)) {
        return Err(create_argument_error(format!("venues lists {venue}, which is not an active venue")));
    }
    if std::mem::replace(&mut context.venue_lists.is_saving, true) {
        return Err(ApiError::new(ErrorCode::Unavailable, "another venue list is being saved"));
    }
    let (mut file, path) = (context.venue_lists.file.clone(), context.venue_lists.path.clone());
    file.members.insert(member, venues.into_iter().collect());
    file.members.retain(|_, list| !list.is_empty());
    context.effects.spawn_job(Priority::Normal, move || {
        let result = path.map_or(Ok(()), |path| write_secret_json(path, &file));
        Completion(Completed::VenuesSaved { caller, account, result: result.map(|()| file) })
    });
    Ok(None)
}

pub(crate) fn finish_saving(
    context: &mut Context,
    caller: Caller,
    account: AccountIndex,
    result: Result<VenuesFile, FileError>,
) {
    context.venue_lists.is_saving = false;
    let reply = match result {
        Ok(file) => {
            context.venue_lists.file = file;
            let client = context.accounts[account].keys.get_account();
            for venue in (0..).take(context.configuration.venues.len()) {
                let is_trusted = context.is_venue_trusted(account, venue);
                context.venues.get_link(venue).set_client_trust(client, is_trusted);
            }
            context.accounts[account].record_call(caller, Setting::Venues);
            Ok(get_venues(context, account))
        }
        Err(error) => {
            tracing::error!(error = &error as &dyn std::error::Error, "cannot save a venue list");
            Err(ApiError::new(ErrorCode::Refused, "the gateway cannot write its file of venue lists"))
        }
    };
    context.send_reply(caller, reply);
}
