#include "control/places/old_holds.h"

#include <absl/strings/str_split.h>

#include "control/places/rack_steps.h"
#include "control/state/request_ids.h"

namespace gangway::control {
namespace {

using api::Roll;
using ledger::kRolls, ledger::kUnnamed;

constexpr size_t kRequestsAtOnce = 100;
constexpr Duration kRetryInterval = 200ms;

// Up to protocol 7 a cordon had no holders, and may have been anybody's.
bool may_be_of_roll(const ledger::Place& place) {
  return place.cordoned() && (place.old_holders().empty() || has(place.old_holders(), kRolls));
}

Hold hold_of(const Roll& roll, Roll::Rack rack) {
  for (Roll::Boot& boot : *rack.mutable_boots()) {
    if (!boot.has_must_end()) boot.set_must_end(roll.request().await_reboot());  // protocol 7
  }
  note_exemptions(roll.request(), rack);
  Hold hold;
  hold.set_roll(roll.id());
  hold.set_state(
      std::max(Hold::TOLD_SAFE, state_of_hold(roll, rack)));  // perhaps in an earlier try
  *hold.mutable_boots() = rack.boots();
  hold.set_reason(reason_of(roll));
  return hold;
}

// A cordon is that of the last roll to have begun with the rack under it. Any of those rolls may
// still be switching it off.
std::vector<Hold> holds_of(const Records& records, const std::string& name) {
  const ledger::Place& place = records.place(name);
  std::vector<Hold> holds;
  for (const std::string& holder : place.old_holders()) {
    if (holder != kRolls) holds.emplace_back().set_owner(holder == kUnnamed ? "" : holder);
  }
  std::multimap<int64_t, std::pair<const Roll*, Hold>> by_start;
  for (const auto& [id, stored] : records.rolls.readable()) {
    for (const Roll::Rack& rack : stored.record.racks()) {
      if (rack.name() != name || !is_out(rack) || stored.revision < place.cordoned_after())
        continue;
      by_start.emplace(stored.record.started_unix_ms(),
                       std::pair(&stored.record, hold_of(stored.record, rack)));
    }
  }
  for (auto& [start, each] : by_start) {
    auto& [roll, hold] = each;
    const bool has_cordon = roll == by_start.rbegin()->second.first && may_be_of_roll(place) &&
                            (is_open(*roll) || !place.old_holders().empty());
    if (has_cordon || is_open(*roll)) hold.set_owner(roll->started_by());
    if (has_cordon || ledger::may_be_going_down(hold, boots_in(records))) holds.push_back(hold);
  }
  return holds;
}

// An old coordinator that is elected in mid-upgrade takes a roll's steps without its holds.
bool lags_behind_a_roll(const Records& records, const std::string& name) {
  const ledger::Place& place = records.place(name);
  if (!may_be_of_roll(place)) return false;
  for (const auto& [id, stored] : records.rolls.readable()) {
    const Roll& roll = stored.record;
    const auto rack = std::ranges::find(roll.racks(), name, &Roll::Rack::name);
    if (!is_open(roll) || rack == roll.racks().end() || !is_out(*rack)) continue;
    const Hold* hold = ledger::hold_of_roll(place, id);
    if (hold == nullptr ? state_of_hold(roll, *rack) > Hold::TOLD_SAFE
                        : state_of_hold(roll, *rack) > hold->state() ||
                              (hold->boots().empty() && may_be_going_down(records, roll, *rack) &&
                               !rack->boots().empty()))
      return true;
  }
  return false;
}

bool is_old(const Records& records, const std::string& name) {
  const ledger::Place* place = records.ledger.places.find(name);
  return place != nullptr &&
         (!ledger::has_known_holds(*place) || lags_behind_a_roll(records, name));
}

// An event has the places that its request named. Its drain may have more.
proto::DrainRecord outline_of(const proto::EventRecord& event, proto::DrainRecord drain) {
  const std::vector<std::string> names = absl::StrSplit(event.subject(), ' ');
  if (event.kind() == "staging") {
    drain.set_kind(proto::DrainRecord::STAGE_PAGES);
    drain.mutable_staging()->mutable_places()->Assign(names.begin(), names.end());
  }
  drain.mutable_places()->Assign(names.begin(), names.end());
  return drain;
}

// The first of each id counts.
std::vector<std::pair<RequestId, std::string>> old_requests(const Records& records) {
  std::vector<std::pair<RequestId, std::string>> requests;
  const auto add = [&](const RequestId& id, const std::string& job) {
    if (!id.is_stored()) requests.emplace_back(id, job);
  };
  const auto& drains = records.ledger.drains.readable();
  Names in_events;
  for (const auto& [name, stored] : records.events.readable()) {
    const proto::EventRecord& event = stored.record;
    if (event.request_id() == 0 || event.drain().empty() ||
        !in_events.insert(drain_id(event.request_id())).second)
      continue;
    add({records, event.request_id(), outline_of(event, value_at(drains, event.drain()).record)},
        event.drain());
  }
  for (const auto& [id, stored] : drains) {
    const uint64_t number = std::strtoull(id.substr(id.find('-') + 1).c_str(), nullptr, 16);
    if (number != 0 && !stored.record.has_trial() && !in_events.contains(id))
      add({records, number, stored.record}, id);
  }
  for (const auto& [id, stored] : records.rolls.readable()) {
    api::RollRequest request = stored.record.request();
    if (request.runner() != 0) add({records, request}, id);
    for (const uint64_t runner : stored.record.former_runners()) {
      request.set_runner(runner);
      add({records, request}, id);
    }
  }
  return requests;
}

Task<> convert_old_requests(const Records& records, LeaderTerm& term) {
  const auto requests = old_requests(records);
  for (size_t first = 0; first < requests.size(); first += kRequestsAtOnce) {
    co_await term.change([&](etcd::Transaction& to) -> std::optional<Event> {
      for (size_t i = first; i < std::min(first + kRequestsAtOnce, requests.size()); ++i) {
        const auto& [id, job] = requests[i];
        if (!id.is_stored()) id.stage_job(to, job);
      }
      return {};
    });
  }
}

}  // namespace

Task<> convert_old_cordons(const Records& records, LeaderTerm& term) {
  Names old;
  for (const auto& [name, stored] : records.ledger.places.readable()) {
    if (is_old(records, name)) old.insert(name);
  }
  for (const std::string& name : old) {
    co_await term.change([&](etcd::Transaction& to) -> std::optional<Event> {
      if (is_old(records, name) &&
          (records.rolls.unreadable().empty() || !may_be_of_roll(records.place(name))))
        stage_place(records, to, name, place_event::Convert{holds_of(records, name)});
      return {};
    });
  }
}

Task<> convert_old_holds(const Records& records, LeaderTerm& term) {
  for (; !term.over(); co_await sleep(kRetryInterval)) {
    auto error = co_await try_await(convert_old_cordons(records, term));
    if (!error) error = co_await try_await(convert_old_requests(records, term));
    if (!error) co_return;
    spdlog::warn("the upgrade of the cordons' and requests' records waits: {}", error->what());
  }
}

}  // namespace gangway::control
