//! The venues that each member trusts with its plaintext.
//!
//! The lists are in a file beside the members file, not in the log: an old or empty data directory would otherwise
//! show a member's orders and notes to venues that it has excluded. A second file in the data directory carries
//! the lists to the other replicas. Of two files, the one with the higher revision counts.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use vireo_market::MemberId;
use vireo_protocol::VenueId;
use vireo_replication::{ExternalState, Session, StartKind};
use vireo_runtime::{FileError, FormatVersion, Priority, encode_json, read_json, write_secret_json};

use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, Reply, Setting},
    context::{CallResult, Caller, Completed, Completion, Context, SyncAction, create_argument_error},
    dealers::Dealers,
};

/// Within the data directory.
pub(crate) const VENUE_LISTS_FILE: &str = "venue-lists.json";

/// A check reads every open quote.
const CONFIRMATION_INTERVAL_MS: u64 = 100;
const MAX_UNCONFIRMED_CALLS_PER_ACCOUNT: usize = 64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct VenuesFile {
    version: FormatVersion<1>,
    /// At least the Unix time of the change in milliseconds, so that it also exceeds those of a lost history.
    #[serde(default = "get_unstated_revision")]
    revision: u64,
    members: BTreeMap<MemberId, BTreeSet<VenueId>>,
}

/// A file from before revisions outranks an absent one, whose revision is 0.
fn get_unstated_revision() -> u64 {
    1
}

impl VenuesFile {
    /// An absent file holds no list.
    fn read(path: &Path) -> Result<Self, FileError> {
        if path.try_exists().map_err(FileError::from_io(path))? {
            read_json(path)
        } else {
            Ok(Self::default())
        }
    }
}

/// The file beside the members file, on a replica that has no session.
#[derive(Debug)]
pub(crate) struct StandbyVenues(pub PathBuf);

impl StandbyVenues {
    /// Replaces the file by the result of `read_other`, if that has a higher revision.
    fn merge_file(&self, read_other: impl FnOnce() -> anyhow::Result<VenuesFile>) {
        let merge_other = |other: VenuesFile| {
            let is_newer = other.revision > VenuesFile::read(&self.0)?.revision;
            anyhow::Ok(is_newer.then(|| write_secret_json(&self.0, &other)).transpose()?)
        };
        if let Err(error) = read_other().and_then(merge_other) {
            tracing::warn!("cannot update the venue lists: {error:#}");
        }
    }

    /// Copies the lists that the active replica has written.
    pub fn update_file(&self, data_directory: &Path) {
        self.merge_file(|| Ok(VenuesFile::read(&data_directory.join(VENUE_LISTS_FILE))?));
    }
}

impl ExternalState for StandbyVenues {
    /// An invalid file stops the replica at its next session.
    fn read_state(&self) -> Vec<u8> {
        encode_json(&VenuesFile::read(&self.0).unwrap_or_default())
    }

    fn merge_state(&self, state: &[u8]) {
        self.merge_file(|| Ok(serde_json::from_slice(state)?));
    }
}

#[derive(Default)]
pub(crate) struct VenueLists {
    file: VenuesFile,
    /// The path of the venues file. `None` in a simulation.
    store: Option<(PathBuf, Session)>,
    is_saving: bool,
    /// The calls whose list is saved, and which wait for their dealers' quotes at other venues to end.
    unconfirmed_calls: Vec<(Caller, AccountIndex)>,
    next_check_ms: u64,
}

impl VenueLists {
    pub async fn open(
        venues_file: PathBuf,
        data_directory: &Path,
        session: &Session,
    ) -> anyhow::Result<Self> {
        let shared = VenuesFile::read(&data_directory.join(VENUE_LISTS_FILE))?;
        let mut candidates = vec![shared.clone()];
        // After a takeover, a later file can hold only a change that was never confirmed.
        if session.get_start_kind() == StartKind::Restart {
            candidates.push(VenuesFile::read(&venues_file)?);
        }
        let file = candidates.into_iter().max_by_key(|file| file.revision).expect("there is a candidate");
        if file != shared {
            session.write_file(VENUE_LISTS_FILE, encode_json(&file), || {})?;
        }
        Ok(Self { file, store: Some((venues_file, session.clone())), ..Self::default() })
    }
}

impl VenueLists {
    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        (!self.unconfirmed_calls.is_empty()).then_some(self.next_check_ms)
    }
}

/// Replies with the account's list once no other venue can get its notes. A signed quote stays firm until then.
pub(crate) fn confirm_venues(context: &mut Context, caller: Caller, account: AccountIndex) -> CallResult {
    let calls = &mut context.venue_lists.unconfirmed_calls;
    if !calls.contains(&(caller, account)) {
        if calls.iter().filter(|(_, other)| *other == account).count() >= MAX_UNCONFIRMED_CALLS_PER_ACCOUNT {
            return Err(ApiError::new(ErrorCode::Unavailable, "the member has open quotes at other venues"));
        }
        calls.push((caller, account));
    }
    Ok(None)
}

pub(crate) fn send_due_confirmations(context: &mut Context, dealers: &Dealers) {
    if context.venue_lists.get_next_deadline_ms().is_none_or(|deadline_ms| context.now_ms < deadline_ms) {
        return;
    }
    let bound_dealers = dealers.list_dealers_bound_to_excluded_venues(context);
    let lists = &mut context.venue_lists;
    let calls = Vec::from_iter(
        lists.unconfirmed_calls.extract_if(.., |(_, account)| !bound_dealers.contains(account)),
    );
    if !lists.unconfirmed_calls.is_empty() {
        lists.next_check_ms = context.now_ms + CONFIRMATION_INTERVAL_MS;
    }
    // The file may precede the log's record of the change.
    for (caller, account) in calls {
        context.log.run_after_sync(SyncAction::Reply(caller, get_venues(context, account)));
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

/// Saves the new list on a worker. [`finish_saving`] applies it, and [`confirm_venues`] replies.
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
    let (mut file, store) = (context.venue_lists.file.clone(), context.venue_lists.store.clone());
    file.revision = context.get_receipt_time_ms().max(file.revision + 1);
    file.members.insert(member, venues.into_iter().collect());
    file.members.retain(|_, list| !list.is_empty());
    context.effects.spawn_job(Priority::Normal, move || {
        let result = store.map_or(Ok(()), |(path, session)| {
            write_secret_json(path, &file)?;
            // It fails only once the session has ended, and no reply leaves after that.
            _ = session.replace_file(VENUE_LISTS_FILE, encode_json(&file));
            Ok(())
        });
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
            confirm_venues(context, caller, account)
        }
        Err(error) => {
            tracing::error!(error = &error as &dyn std::error::Error, "cannot save a venue list");
            Err(ApiError::new(ErrorCode::Refused, "the gateway cannot write its file of venue lists"))
        }
    };
    if let Err(error) = reply {
        context.send_reply(caller, Err(error));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_a_file_without_a_revision_to_a_replica_without_a_file() {
        let directory = tempfile::tempdir().unwrap();
        let [upgraded, added] = ["0.json", "1.json"].map(|name| StandbyVenues(directory.path().join(name)));
        let content = serde_json::json!({"version": 1, "members": {"client-1": [1]}});
        write_secret_json(&upgraded.0, &content).unwrap();

        upgraded.merge_state(&added.read_state());
        added.merge_state(&upgraded.read_state());

        for StandbyVenues(path) in [upgraded, added] {
            let expected = [("client-1".parse().unwrap(), [1].into())].into();
            assert_eq!(VenuesFile::read(&path).unwrap().members, expected);
        }
    }
}
