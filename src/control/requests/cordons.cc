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

}  // namespace

void stage_place(const Records& records, etcd::Transaction& to, const std::string& place,
                 const proto::PlaceRecord& record) {
  records.ledger.places.put(to, place, records.ledger.places.revision(place), record);
}

void stage_cordon(const Records& records, etcd::Transaction& to, const std::string& place,
                  const std::string& holder) {
  stage_place(records, to, place,
              ledger::take_cordon(records.place(place), holder, records.ledger.cache.revision()));
}

Uncordon::Uncordon(const Records& records, const Names& places, ledger::Release release)
    : records_(records), release_(std::move(release)) {
  for (const std::string& place : places) takings_[place] = records.place(place).takings();
}

std::map<std::string, proto::PlaceRecord> Uncordon::check() const {
  std::map<std::string, proto::PlaceRecord> after;
  for (const auto& [place, takings] : takings_) {
    check_place(records_, place);
    records_.ledger.places.require_readable(place);
    check_not_draining(records_, place);
    ledger::Release release = release_;
    release.takings = takings;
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
