#include "control/roll/staging_ahead.h"

#include "control/coordinator/reconciler.h"
#include "control/places/rack_steps.h"
#include "control/requests/staging_api.h"
#include "control/state/reserves.h"
#include "control/state/staging_record.h"
#include "page/digest.h"

namespace gangway::control {
namespace {

using api::Roll;

// Unless they return, guests are to go to racks that are done. Those that find no room there now
// will go to the racks that are being worked on, and cannot be staged.
api::StageRequest request_for(const Roll& roll, const std::string& rack) {
  const api::RollRequest& asked = roll.request();
  api::StageRequest request;
  request.add_places(rack);
  for (const Roll::Rack& other : roll.racks()) {
    if (other.step() == Roll::Rack::DONE && !asked.return_guests()) request.add_to(other.name());
  }
  if (asked.drain().has_cap_bits_per_second())
    request.set_cap_bits_per_second(asked.drain().cap_bits_per_second());
  if (asked.has_stage_cap_bits_per_second())
    request.set_cap_bits_per_second(asked.stage_cap_bits_per_second());
  if (asked.drain().has_cpu_cores()) request.set_cpu_cores(asked.drain().cpu_cores());
  request.set_reason(staging_reason_of(roll));
  request.set_request_id(page::hash_text(roll.id() + rack));
  return request;
}

// With `return_guests`: the racks that can take pages at this cap, and will not be cordoned
// together with the next ones.
Names racks_that_stay(const Records& records, const Names& next, uint64_t cap) {
  const Reserves reserves(records);
  Names racks;
  for (const auto& [rack, hosts] : records.racks()) {
    if (!next.contains(rack) && records.cordons_of_rack(rack).empty() &&
        reserves.lowest_cap(rack) <= cap)
      racks.insert(rack);
  }
  return racks;
}

Names next_racks(const Roll& roll) {
  Names next;
  for (const Roll::Rack& rack : roll.racks()) {
    if (rack.step() == Roll::Rack::WAITING && next.size() < roll.request().at_once())
      next.insert(rack.name());
  }
  return next;
}

bool has_destinations(const Roll& roll) {
  return roll.request().return_guests() ||
         std::ranges::count(roll.racks(), Roll::Rack::DONE, &Roll::Rack::step) > 0;
}

}  // namespace

void explain_lack_of_staging(Roll& roll) {
  if (roll.state() != Roll::RUNNING || roll.request().without_staging() || has_destinations(roll) ||
      roll.racks().empty() || roll.racks(0).step() < Roll::Rack::RUNNING)
    return;
  const Names next = next_racks(roll);
  for (Roll::Rack& rack : *roll.mutable_racks()) {
    if (next.contains(rack.name()))
      rack.set_waiting_for(
          "it is not staged, since its guests are to go to a rack that is not done yet");
  }
}

Task<bool> stage_next_racks(Coordinator& coordinator, Roll& roll, std::string actor) {
  if (!has_destinations(roll)) co_return false;
  bool has_started = false;
  const Names next = next_racks(roll);
  for (Roll::Rack& rack : *roll.mutable_racks()) {
    if (!next.contains(rack.name())) continue;
    api::StageRequest request = request_for(roll, rack.name());
    proto::DrainRecord drain;
    drain.add_places(rack.name());
    const auto is_anothers = [&](const auto* open) { return open->reason() != request.reason(); };
    if (!rack.staging().empty() || coordinator.records().guests_in(drain).empty() ||
        std::ranges::any_of(stagings_touching(coordinator.records(), drain), is_anothers)) {
      continue;
    }
    if (roll.request().return_guests() && next.size() > 1) {
      const uint64_t cap = request.has_cap_bits_per_second()
                               ? request.cap_bits_per_second()
                               : coordinator.reconciler()->cluster.settings.default_cap;
      const Names racks = racks_that_stay(coordinator.records(), next, cap);
      if (racks.empty()) {
        rack.set_waiting_for(
            "it is not staged, since no rack that stays in service can take pages");
        continue;
      }
      request.mutable_to()->Assign(racks.begin(), racks.end());
    }
    api::Drain staging;
    StagingApi stagings(coordinator);
    if (const auto error = co_await try_await(stagings.start(request, actor), staging)) {
      rack.set_waiting_for("it is not staged: " + excerpt(error->what()));
      continue;
    }
    rack.set_staging(staging.id());
    has_started = true;
  }
  co_return has_started;
}

Task<> cancel_stagings(Coordinator& coordinator, Roll roll, std::string actor) {
  const auto reconciler = coordinator.reconciler();
  const Records& records = coordinator.records();
  for (const Roll::Rack& rack : roll.racks()) {
    co_await reconciler->cluster.term.change([&](etcd::Transaction& transaction) {
      if (records.open_stagings().contains(rack.staging()))
        cancel_staging(records, rack.staging(), transaction);
      return Event{actor, "staging", rack.name(), rack.staging(), "cancelled with its roll"};
    });
  }
}

}  // namespace gangway::control
