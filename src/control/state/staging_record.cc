#include "control/state/staging_record.h"

#include "control/state/routes.h"
#include "ledger/rules/bounded_lists.h"
#include "ledger/rules/fetches.h"

namespace gangway::control {
namespace {

using proto::DrainRecord;

constexpr int kMaxShortfalls = 100;
constexpr Duration kAnyPause = 24h;  // the drain's limit is not known yet

size_t count_emptied_places(const Records& records, const DrainRecord& drain,
                            const proto::Staging& staging) {
  return std::ranges::count_if(staging.places(), [&](const std::string& place) {
    return std::ranges::all_of(records.hosts_at(place),
                               [&](const auto& host) { return records.covers(drain, host); });
  });
}

uint64_t pages_staged_for(const Records& records, const DrainRecord& drain,
                          const proto::Staging& staging) {
  uint64_t pages = 0;
  for (const proto::StagedGuest& guest : staging.guests()) {
    if (records.covers(drain, guest.source())) pages += guest.staged_pages();
  }
  return pages;
}

proto::StagedGuest planned_guest(const proto::GuestDefinition& definition,
                                 const api::PlannedMove& move, const proto::Staging& staging) {
  proto::StagedGuest guest = ledger::staged_guest(staging, move.guest());
  const bool is_placed = !move.destination().empty();
  if (guest.source() != move.source() || guest.uuid() != definition.libvirt().uuid() ||
      guest.dedup_domain() != ledger::dedup_domain_of(definition) ||
      (is_placed && guest.destination() != move.destination())) {
    guest.Clear();
    guest.set_guest(move.guest());
    guest.set_source(move.source());
    guest.set_destination(move.destination());
    guest.set_dedup_domain(ledger::dedup_domain_of(definition));
    guest.set_uuid(definition.libvirt().uuid());
  }
  guest.set_memory_bytes(definition.memory_bytes());
  if (!is_placed) guest.set_shortfall(excerpt(move.refused()));
  return guest;
}

}  // namespace

DrainRecord as_drain(DrainRecord staging) {
  staging.set_kind(DrainRecord::EMPTY_PLACES);
  *staging.mutable_places() = staging.staging().places();
  staging.mutable_gang()->set_max_pause_us(to_microseconds(kAnyPause));
  return staging;
}

std::vector<const DrainRecord*> stagings_touching(const Records& records,
                                                  const DrainRecord& drain) {
  const auto is_touched = [&](const std::string& place) {
    return std::ranges::any_of(records.hosts_at(place),
                               [&](const auto& host) { return records.covers(drain, host); });
  };
  std::vector<const DrainRecord*> found;
  for (const std::string& id : records.open_stagings()) {
    const DrainRecord* staging = records.ledger.drains.find(id);
    if (staging->state() <= DrainRecord::PAUSED &&
        std::ranges::any_of(staging->staging().places(), is_touched)) {
      found.push_back(staging);
    }
  }
  return found;
}

bool adopt_staging(const Records& records, DrainRecord& draft) {
  std::vector<const DrainRecord*> stagings = stagings_touching(records, draft);
  std::erase_if(stagings, [&](const DrainRecord* each) {
    return count_emptied_places(records, draft, each->staging()) == 0 ||
           each->gang().dedup() != draft.gang().dedup() ||
           each->gang().copies() != draft.gang().copies();
  });
  if (stagings.empty()) return false;
  const DrainRecord* best = std::ranges::max(stagings, {}, [&](const DrainRecord* each) {
    return pages_staged_for(records, draft, each->staging());
  });
  draft.mutable_gang()->set_id(best->gang().id());
  draft.mutable_gang()->set_secret(best->gang().secret());
  draft.mutable_gang()->set_fingerprint_bytes(best->gang().fingerprint_bytes());
  draft.set_vault_key(best->vault_key());
  draft.set_order_key(best->order_key());
  *draft.mutable_staging() = best->staging();
  return true;
}

void cancel_staging(const Records& records, const std::string& id, etcd::Transaction& transaction) {
  DrainRecord record = *records.ledger.drains.find(id);
  record.set_state(DrainRecord::CANCELLING);
  records.ledger.drains.put(transaction, id, records.ledger.drains.revision(id), record);
}

void cancel_overtaken_stagings(const Records& records, const DrainRecord& drain,
                               etcd::Transaction& transaction) {
  constexpr size_t kMost = 8;  // a transaction's keys are limited; any others expire
  size_t cancelled = 0;
  for (const DrainRecord* other : stagings_touching(records, drain)) {
    const std::string& id = other->gang().id();
    const size_t emptied = count_emptied_places(records, drain, other->staging());
    if (id == drain.gang().id() || std::cmp_less(emptied, other->staging().places_size())) continue;
    cancel_staging(records, id, transaction);
    if (++cancelled == kMost) return;
  }
}

void apply_plan(const Records& records, const api::Plan& plan, proto::Staging& staging) {
  std::map<std::string, proto::StagedGuest> guests;
  for (const api::PlannedMove& move : plan.moves()) {
    const proto::GuestRecord* guest = records.guest(move.guest());
    // A guest that stays in its rack crosses no uplink.
    if (guest == nullptr || move.destination_rack() == records.rack_of(move.source())) continue;
    guests[move.guest()] = planned_guest(guest->definition(), move, staging);
    if (!move.destination().empty() && !has(staging.entered(), move.destination_rack()))
      staging.add_entered(move.destination_rack());
  }
  for (const proto::StagedGuest& old : staging.guests()) {
    if (!old.destination().empty() && !has(staging.former_sources(), old.source()))
      staging.add_former_sources(old.source());
  }
  staging.clear_guests();
  for (auto& [name, guest] : guests) *staging.add_guests() = std::move(guest);
}

StagedRacks::StagedRacks(const Records& records, const DrainRecord& drain)
    : records_(records), copies_(drain.gang().copies()) {
  for (const std::string& rack : drain.staging().entered()) {
    if (!drain.to().empty() && !has(drain.to(), rack)) continue;
    for (const std::string& host : records.hosts_in(rack))
      add_count(open_hosts_, rack, !will_be_cordoned(records, drain, host));
  }
}

uint32_t StagedRacks::open_hosts(const proto::StagedGuest& guest) const {
  return value_at(open_hosts_, records_.rack_of(guest.destination()));
}

bool StagedRacks::can_take(const proto::StagedGuest& guest) const {
  const bool is_domain = !guest.uuid().empty();
  return open_hosts(guest) > 0 && (is_domain || !is_small(guest));
}

bool StagedRacks::is_small(const proto::StagedGuest& guest) const {
  return open_hosts(guest) < copies_;
}

api::Staged summarise_staging(const Records& records, const DrainRecord& drain) {
  const proto::Staging& staging = drain.staging();
  api::Staged staged;
  staged.set_ready(is_ready(staging));
  staged.set_guests(staging.guests_size());
  for (const proto::StagedGuest& guest : staging.guests()) {
    staged.set_memory_bytes(staged.memory_bytes() + guest.staged_pages() * kPageSize);
    staged.set_changing_bytes(staged.changing_bytes() + guest.changing_pages() * kPageSize);
    if (guest.shortfall().empty()) {
      staged.set_staged_guests(staged.staged_guests() + (guest.round() == staging.round()));
    } else {
      api::Straggler& shortfall = *staged.add_shortfalls();
      shortfall.set_guest(guest.guest());
      shortfall.set_source(guest.source());
      shortfall.set_destination(guest.destination());
      shortfall.set_reason(guest.shortfall());
    }
  }
  ledger::cut_short(staged, "shortfalls", staged.mutable_shortfalls(), kMaxShortfalls);
  *staged.mutable_pages() = staging.pages();
  staged.set_seconds(staging.seconds());
  if (!is_ready(staging)) {
    const int64_t until = is_staging(drain) ? unix_ms() : drain.started_unix_ms();
    staged.set_seconds(staged.seconds() +
                       std::max<int64_t>(0, until - staging.round_began_unix_ms()) / 1e3);
  }
  staged.set_ready_unix_ms(staging.round_ended_unix_ms());
  if (is_staging(drain))
    staged.set_expires_unix_ms(unix_ms() + staging.expires_clock_ms() - records.ledger.clock_ms());
  return staged;
}

}  // namespace gangway::control
