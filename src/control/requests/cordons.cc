#include "control/requests/cordons.h"

#include "control/requests/drain_request.h"
#include "control/roll/roller.h"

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

void check_no_command_runs(const Records& records, const std::string& place) {
  for (const auto& [id, stored] : records.rolls.all()) {
    for (const api::Roll::Rack& rack : stored.record.racks()) {
      if (!is_open(stored.record) || rack.name() != place) continue;
      const bool may_yet_reboot = stored.record.request().await_reboot() &&
                                  rack.step() == api::Roll::Rack::BOOTING && rack.failure().empty();
      if (!may_be_running(rack) && !may_yet_reboot) continue;
      throw Error(
          Error::kConflict,
          "roll {1} may be switching {0} off; wait for it, or run `gangway rolls cancel {1}`",
          place, id);
    }
  }
}

}  // namespace

void check_cordons(const Records& records, const Names& places, bool cordoned) {
  for (const std::string& place : places) {
    check_place(records, place);
    records.ledger.places.require_readable(place);
    if (cordoned) continue;
    check_not_draining(records, place);
    check_no_command_runs(records, place);
    const std::string& rack = records.rack_of(place);
    if (records.place(rack).cordoned() && !places.contains(rack))
      throw Error(Error::kConflict, "{} is cordoned with its whole rack; uncordon {}", place, rack);
  }
}

void stage_cordon(const Records& records, etcd::Transaction& to, const std::string& place,
                  bool cordoned) {
  const ledger::Ledger& ledger = records.ledger;
  proto::PlaceRecord record = records.place(place);
  if (cordoned && !record.cordoned()) record.set_cordoned_after(ledger.cache.revision());
  record.set_cordoned(cordoned);
  ledger.places.put(to, place, ledger.places.revision(place), record);
}

}  // namespace gangway::control
