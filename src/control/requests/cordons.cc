#include "control/requests/cordons.h"

#include "control/requests/drain_request.h"
#include "control/roll/going_down.h"

namespace gangway::control {
namespace {

void check_not_draining(const Records& records, const std::string& place) {
  for (const auto& id : records.open_drains()) {
    const auto& drain = *records.ledger.drains.find(id);
    if (!has(drain.places(), place) && !has(drain.places(), records.rack_of(place))) continue;
    throw Error(Error::kConflict, "{} is being drained; run `gangway drains cancel {}` first",
                place, id);
  }
}

// Adds the end of the present cordon, and keeps only the earlier ends that a drain's return may ask
// for.
void note_reopening(const Records& records, const std::string& place, proto::PlaceRecord& record) {
  record.add_reopened_after(records.ledger.cache.revision());
  std::set<int64_t> kept{records.ledger.cache.revision()};
  for (const auto& [id, drain] : records.ledger.drains.all()) {
    const auto end = reopening_after(record, drain.record);
    if (end && has(drain.record.places(), place)) kept.insert(*end);
  }
  record.mutable_reopened_after()->Assign(kept.begin(), kept.end());
}

}  // namespace

std::optional<int64_t> reopening_after(const proto::PlaceRecord& place,
                                       const proto::DrainRecord& drain) {
  const auto end = std::ranges::upper_bound(place.reopened_after(), drain.started_after());
  return end == place.reopened_after().end() ? std::nullopt : std::optional(*end);
}

std::string why_others_may_switch_off(const Records& records, const std::string& host,
                                      const std::string& holder) {
  std::string why = why_going_down(records, records.rack_of(host));
  if (!why.empty() || !records.may_be_switched_off(host)) return why;
  for (const std::string& place : {host, records.rack_of(host)}) {
    auto others = ledger::other_holders(records.place(place), holder);
    const std::string owner = owner_of_rolls_cordon(records, place);
    if (!owner.empty() && owner != holder) others.insert(owner);
    if (others.empty()) continue;
    return fmt::format(
        "no definition can enter or leave {0}, since {1} may be switching it off; they "
        "can give this command, or first run `gangway uncordon {0}`",
        place, fmt::join(others, " and "));
  }
  return "";
}

void check_may_move_definitions(const Records& records, const proto::DrainRecord& drain,
                                const std::string& holder) {
  if (!drain.moves_definitions()) return;
  for (const std::string& host : records.hosts_in(drain)) {
    const std::string why = why_others_may_switch_off(records, host, holder);
    if (!why.empty()) throw Error(Error::kConflict, "{}", why);
  }
}

void stage_place(const Records& records, etcd::Transaction& to, const std::string& place,
                 proto::PlaceRecord record) {
  if (records.place(place).cordoned() && !record.cordoned()) note_reopening(records, place, record);
  records.ledger.places.put(to, place, records.ledger.places.revision(place), record);
}

void stage_cordon(const Records& records, etcd::Transaction& to, const std::string& place,
                  const std::string& holder) {
  stage_place(records, to, place,
              ledger::take_cordon(records.place(place), holder, records.ledger.cache.revision()));
}

void stage_cordon_for_roll(const Records& records, etcd::Transaction& to, const std::string& rack,
                           const std::string& started_by) {
  const int64_t revision = records.ledger.cache.revision();
  const std::string owner = owner_of_rolls_cordon(records, rack);
  proto::PlaceRecord record = records.place(rack);
  if (!owner.empty() && owner != started_by) record = ledger::take_cordon(record, owner, revision);
  stage_place(records, to, rack, ledger::take_cordon(record, ledger::kRoll, revision));
}

void stage_cordons_for_repeat(const Records& records, etcd::Transaction& to, const api::Roll& roll,
                              const std::string& former, const Names& relied_on) {
  const int64_t revision = records.ledger.cache.revision();
  for (const api::Roll::Rack& rack : roll.racks()) {
    const proto::PlaceRecord& place = records.place(rack.name());
    if (!has_rolls_cordon(records, rack.name())) {
      if (ledger::awaits_hosts(rack)) stage_cordon(records, to, rack.name(), ledger::kRoll);
    } else if (relied_on.contains(rack.name())) {
      stage_place(
          records, to, rack.name(),
          ledger::take_cordon(ledger::retake_cordon_for_roll(place, revision), former, revision));
    }
  }
}

Uncordon::Uncordon(const Records& records, const Names& places, ledger::Release release)
    : records_(records), release_(std::move(release)) {
  for (const std::string& place : places) takings_[place] = records.place(place).takings();
}

std::map<std::string, proto::PlaceRecord> Uncordon::check() const {
  std::map<std::string, proto::PlaceRecord> after;
  for (const auto& [place, takings] : takings_) {
    if (!records_.place(place).cordoned()) check_place(records_, place);  // it may have no hosts
    records_.ledger.places.require_readable(place);
    check_not_draining(records_, place);
    ledger::Release release = release_;
    release.takings = takings;
    const std::string owner = owner_of_rolls_cordon(records_, place);
    release.spares_roll =
        release.holder != ledger::kRoll && !owner.empty() && owner != release.holder;
    release.going_down = why_going_down(records_, place);
    after[place] = ledger::release_cordon(place, records_.place(place), release);
    const std::string& rack = records_.rack_of(place);
    if (records_.place(rack).cordoned() && !takings_.contains(rack))
      throw Error(Error::kConflict, "{} is cordoned with its whole rack; uncordon {}", place, rack);
  }
  return after;
}

void Uncordon::stage(etcd::Transaction& to) const {
  for (const auto& [place, record] : check()) stage_place(records_, to, place, record);
}

}  // namespace gangway::control
