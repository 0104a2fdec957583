#include "control/places/cordons.h"

#include "control/places/drain_request.h"

namespace gangway::control {
namespace {

void check_not_draining(const Records& records, const std::string& place) {
  require_open_drains_of(records, place);
  for (const auto& id : records.open_drains()) {
    if (!records.covers(*records.ledger.drains.find(id), place)) continue;
    throw Error(Error::kConflict, "{} is being drained; run `gangway drains cancel {}` first",
                place, id);
  }
}

std::optional<std::vector<int64_t>> starts_of_drains(const Records& records,
                                                     const std::string& place) {
  if (!records.ledger.drains.unreadable().empty()) return {};
  std::vector<int64_t> starts;
  for (const auto& [id, drain] : records.ledger.drains.all()) {
    if (has(drain.record.places(), place)) starts.push_back(drain.record.started_after());
  }
  return starts;
}

}  // namespace

std::string why_others_may_switch_off(const Records& records, const std::string& host,
                                      const std::string& owner) {
  const Names places = records.cordons_of(host);
  for (const std::string& place : places) {
    if (std::string why = why_going_down(records, place); !why.empty()) return why;
  }
  if (!records.may_be_switched_off(host)) return "";
  for (const std::string& place : places) {
    Names others;
    for (const Hold& hold : records.place(place).holds()) {
      if (!hold.owner().empty() && hold.owner() != owner) others.insert(hold.owner());
    }
    if (others.empty()) continue;
    return fmt::format(
        "no definition can enter or leave {0}, since {1} may be switching it off; they "
        "can give this command, or first run `gangway uncordon {0}`",
        place, fmt::join(others, " and "));
  }
  return "";
}

void check_may_move_definitions(const Records& records, const proto::DrainRecord& drain,
                                const std::string& owner) {
  if (!drain.moves_definitions()) return;
  for (const std::string& host : records.hosts_in(drain)) {
    const std::string why = why_others_may_switch_off(records, host, owner);
    if (!why.empty()) throw Error(Error::kConflict, "{}", why);
  }
}

Uncordon::Uncordon(const Records& records, const Names& places, place_event::Release release)
    : records_(records), release_(std::move(release)) {
  for (const std::string& place : places) {
    Names names = records.rack_of(place).empty() ? records.cordons_of_rack(place) : Names();
    names.insert(place);
    for (const std::string& name : names) last_holds_[name] = records.place(name).last_hold();
  }
}

ledger::Place Uncordon::stage(etcd::Transaction& to, const std::string& place) const {
  if (!records_.place(place).cordoned()) check_place(records_, place);  // it may have no hosts
  records_.ledger.places.require_readable(place);
  check_not_draining(records_, place);
  place_event::Release release = release_;
  release.last_hold = last_holds_.at(place);
  release.drain_starts = starts_of_drains(records_, place);
  ledger::Place after = stage_place(records_, to, place, release);
  for (const std::string& rack : records_.cordons_of_rack(records_.rack_of(place))) {
    if (last_holds_.contains(rack)) continue;
    throw Error(Error::kConflict, "{} is cordoned with its whole rack; uncordon {}", place, rack);
  }
  return after;
}

void Uncordon::stage(etcd::Transaction& to) const {
  for (const auto& [place, last_hold] : last_holds_) stage(to, place);
}

std::map<std::string, ledger::Place> Uncordon::check() const {
  std::map<std::string, ledger::Place> after;
  etcd::Transaction unsent;
  for (const auto& [place, last_hold] : last_holds_) after[place] = stage(unsent, place);
  return after;
}

}  // namespace gangway::control
