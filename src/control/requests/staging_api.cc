#include "control/requests/staging_api.h"

#include "control/coordinator/reconciler.h"
#include "control/drain/dry_run.h"
#include "control/places/drain_request.h"
#include "control/state/request_ids.h"
#include "control/state/routes.h"
#include "control/state/staging_record.h"

namespace gangway::control {
namespace {

using proto::DrainRecord;

constexpr Duration kDefaultKeep = 24h;
constexpr Duration kMaxKeep = 30 * 24h;
constexpr size_t kMaxGuests = 2500;  // they go into the staging's record

const DrainRecord* same_staging(const Records& records, const api::StageRequest& request) {
  DrainRecord asked;
  *asked.mutable_places() = request.places();
  const std::vector<const DrainRecord*> found = stagings_touching(records, asked);
  if (found.size() <= 1) return found.empty() ? nullptr : found[0];
  throw Error(Error::kConflict,
              "stagings {} and {} each have a part of that, and a drain can use only one; run "
              "`gangway drains cancel` for the smaller, and repeat this",
              found[0]->gang().id(), found[1]->gang().id());
}

// The request of the drain that is to be prepared. What it leaves out is as in the `open` staging.
api::DrainRequest drain_request_for(const Records& records, const api::StageRequest& request,
                                    const DrainRecord& open) {
  api::DrainRequest drain;
  Names places(request.places().begin(), request.places().end());
  places.insert(open.staging().places().begin(), open.staging().places().end());
  for (const std::string& place : places) {
    if (request.to().empty() && has(destinations_of(open), place)) {
      throw Error(Error::kInvalid, "{} is a destination of staging {}; name others with --to",
                  place, open.gang().id());
    }
    // A drain of any one place adopts the whole staging, so a host beside its rack is not one.
    const std::string& rack = records.rack_of(place);
    if (rack.empty() || records.racks().contains(place) || !places.contains(rack))
      drain.add_places(place);
  }
  *drain.mutable_to() = request.to().empty() ? destinations_of(open) : request.to();
  *drain.mutable_prefer() = request.prefer().empty() ? open.prefer() : request.prefer();
  drain.set_reason(request.reason().empty() ? open.reason() : request.reason());
  if (open.has_gang()) drain.set_cap_bits_per_second(open.cap_bits_per_second());
  if (request.has_cap_bits_per_second())
    drain.set_cap_bits_per_second(request.cap_bits_per_second());
  if (open.gang().cpu_cores() > 0) drain.set_cpu_cores(open.gang().cpu_cores());
  if (request.has_cpu_cores()) drain.set_cpu_cores(request.cpu_cores());
  drain.set_request_id(request.request_id());
  return drain;
}

void check_may_stage(const Records& records, const DrainRecord& drain) {
  for (const std::string& host : records.hosts_in(drain)) {
    if (const DrainRecord* open = records.drain_of(host)) {
      throw Error(Error::kConflict, "drain {} is emptying {} already; leave that out",
                  open->gang().id(), listed(open->places()));
    }
  }
  if (const size_t guests = records.guests_in(drain).size(); guests > kMaxGuests) {
    throw Error(Error::kInvalid, "that is {} guests; one staging takes at most {}", guests,
                kMaxGuests);
  }
}

// The record of a new staging, or of the open one as the request changes it.
DrainRecord draft_staging(const ClusterView& cluster, const api::StageRequest& request) {
  const Records& records = cluster.records;
  if (request.has_keep_seconds() &&
      !(request.keep_seconds() >= 1 && request.keep_seconds() <= to_seconds(kMaxKeep))) {
    throw Error(Error::kInvalid, "staged pages can be kept for between 1s and 30 days");
  }
  const DrainRecord* open = same_staging(records, request);
  DrainRecord drain =
      draft_drain(records, cluster.settings,
                  drain_request_for(records, request,
                                    open != nullptr ? *open : DrainRecord::default_instance()));
  check_may_stage(records, drain);

  DrainRecord record = open != nullptr ? *open : drain;
  proto::Staging& staging = *record.mutable_staging();
  if (is_ready(staging) || !std::ranges::equal(staging.places(), drain.places()) ||
      !std::ranges::equal(destinations_of(record), destinations_of(drain))) {
    staging.set_round(staging.round() + 1);
    if (staging.round() == staging.ended_round() + 1) staging.set_round_began_unix_ms(unix_ms());
  }
  if (open == nullptr) staging.set_keep_seconds(to_seconds(kDefaultKeep));
  if (request.has_keep_seconds()) staging.set_keep_seconds(request.keep_seconds());
  staging.set_expires_clock_ms(records.ledger.clock_ms() + 1e3 * staging.keep_seconds());
  *staging.mutable_places() = drain.places();
  record.clear_places();
  record.set_kind(DrainRecord::STAGE_PAGES);
  *record.mutable_to() = drain.to();
  *record.mutable_targets() = drain.targets();
  *record.mutable_prefer() = drain.prefer();
  record.set_reason(drain.reason());
  record.set_cap_bits_per_second(drain.cap_bits_per_second());
  record.mutable_gang()->set_cpu_cores(drain.gang().cpu_cores());
  record.mutable_gang()->set_is_staging(true);
  return record;
}

}  // namespace

Task<api::Drain> StagingApi::start(api::StageRequest request, std::string actor) {
  const Time asked = now();
  const auto reconciler = co_await coordinator_.informed_reconciler();
  LeaderTerm& term = reconciler->cluster.term;
  const ledger::Ledger& ledger = records_.ledger;
  DrainRecord outline;
  outline.set_kind(DrainRecord::STAGE_PAGES);
  *outline.mutable_staging()->mutable_places() = request.places();
  const RequestId request_id(records_, request.request_id(), outline);
  auto permit = co_await reconciler->await_turn();
  if (reconciler->last_withdrawal > asked)
    throw Error(Error::kUnknown, "this request may be older than another change; send it again");
  std::string id;
  co_await term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    id = request_id.earlier_drain();
    if (!id.empty()) return {};
    DrainRecord record = draft_staging(reconciler->cluster, request);
    id = record.gang().id();
    const bool is_new = record.coordinator_term() == 0;
    if (is_new) {
      check_may_open_another(records_);
      share_fingerprints_with_open_gangs(records_, *record.mutable_gang());
      record.set_started_by(actor);
      record.set_started_unix_ms(unix_ms());
      record.set_started_after(ledger.cache.revision());
      record.set_coordinator_term(term.number());
    }
    ledger.drains.put(transaction, id, ledger.drains.revision(id), record);
    const std::string text =
        fmt::format("{}, with a cap of {}{}{}", is_new ? "started" : "repeated",
                    format_bit_rate(record.cap_bits_per_second()),
                    record.reason().empty() ? "" : ": ", record.reason());
    request_id.stage_job(transaction, id);
    return Event{actor, "staging", listed(record.staging().places()), id, text};
  });
  permit.reset();
  if (request.has_cap_bits_per_second()) co_await reconciler->cluster.racks.await_caps();
  co_return reconciler->progress(id);
}

Task<api::Plan> StagingApi::plan(api::StageRequest request) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  request.clear_request_id();
  const DrainRecord staging = draft_staging(reconciler->cluster, request);
  const std::string& id = staging.gang().id();
  api::Plan plan = co_await dry_run(reconciler->cluster, as_drain(staging),
                                    reconciler->other_drains_and_stagings(id), 0);
  plan.clear_obstacles();  // these concern only the drain
  plan.clear_shut_down();
  plan.clear_inactive_domains();
  co_return plan;
}

}  // namespace gangway::control
