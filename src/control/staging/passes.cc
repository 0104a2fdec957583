#include "control/staging/passes.h"

#include "control/scheduler/decide.h"
#include "control/state/staging_record.h"
#include "ledger/rules/domains.h"
#include "ledger/rules/fetches.h"

namespace gangway::control {
namespace {

using proto::StagePass;

// A rack has twice as many passes as it would have moves, since none is replaced before its end.
constexpr int kMostOrdersForRack = 24;
constexpr uint32_t kOrdersForHost = 4;
// By then a leader has been told of a withdrawal, and has said whether it had started that pass.
constexpr Duration kWithdrawalDelay = 3s;

StagePass ending(StagePass::Outcome outcome, std::string reason = "") {
  StagePass pass;
  pass.set_outcome(outcome);
  pass.set_reason(std::move(reason));
  return pass;
}

}  // namespace

void Passes::add(const proto::DrainRecord& staging, const proto::StagedGuest& guest,
                 double core_bytes) {
  const auto& destination = value_at(cluster_.ledger.hosts.readable(), guest.destination()).record;
  Pass& pass = passes_.emplace_back();
  pass.source_rack = cluster_.records.rack_of(guest.source());
  pass.round = staging.staging().round();
  pass.dedup_domain = guest.dedup_domain();
  pass.order.set_stage(true);
  pass.order.set_gang(staging.gang().id());
  pass.order.set_guest(guest.guest());
  pass.order.set_uuid(guest.uuid());
  pass.order.set_source(guest.source());
  pass.order.set_destination(guest.destination());
  pass.order.set_destination_rack(destination.rack());
  pass.order.set_destination_address(destination.address());
  pass.order.set_term(cluster_.term.number());
  pass.order.set_core_bytes(core_bytes);
}

std::vector<Passes::Ended> Passes::step(const proto::DrainRecord& staging,
                                        std::map<std::string, RackSpec>& specs) {
  const bool is_open = is_staging(staging) && staging.state() <= proto::DrainRecord::PAUSED;
  std::vector<Ended> ended;
  yields_to_.clear();
  passes_.remove_if([&](Pass& pass) {
    const bool is_wanted = is_open && pass.round == staging.staging().round();
    const proto::GuestRecord* guest = cluster_.records.guest(pass.order.guest());
    const bool is_relabelled = pass.order.id() != 0 && guest != nullptr &&
                               ledger::dedup_domain_of(guest->definition()) != pass.dedup_domain;
    std::string drain = drain_that_uses(specs[pass.source_rack]);
    if (drain.empty()) drain = drain_that_uses(specs[pass.order.destination_rack()]);
    const bool may_run = is_wanted && !is_relabelled && drain.empty() &&
                         staging.state() == proto::DrainRecord::RUNNING;
    if (!drain.empty()) yields_to_ = drain;
    if (pass.order.id() == 0 && !may_run) return !is_wanted;
    if (!may_run && !pass.withdrawn) pass.withdrawn = now();
    std::optional<StagePass> result = result_of(pass);
    if (result && is_relabelled) result->set_outcome(StagePass::GONE);
    if (!result) {
      list(pass, staging.cap_bits_per_second(), specs);
      return false;
    }
    ended.push_back({pass.order.guest(), pass.round, *result});
    if (pass.order.id() != 0) {
      for (const auto& from : {pass.source_rack, pass.order.source()})
        add_count(ordered_from_, from, -1);
    }
    pass.order.clear_id();
    pass.withdrawn.reset();
    return result->outcome() != StagePass::STOPPED;
  });
  return ended;
}

std::string Passes::why_impossible(const Pass& pass) const {
  for (const std::string& host : {pass.order.source(), pass.order.destination()}) {
    if (!cluster_.racks.live(host)) return host + " is unreachable";
  }
  if (pass.order.id() == 0 && cluster_.records.cordoned(pass.order.destination()))
    return pass.order.destination() + " is cordoned";
  return "";
}

std::optional<StagePass> Passes::result_of(const Pass& pass) const {
  const uint64_t id = pass.order.id();
  if (const StagePass* result = id == 0 ? nullptr : cluster_.racks.ended_pass(id)) {
    // The ledger refuses a pass that is no longer wanted, which is no failure.
    StagePass told = *result;
    if (pass.withdrawn && told.outcome() == StagePass::FAILED && told.pages().offered() == 0)
      told.set_outcome(StagePass::STOPPED);
    if (!pass.withdrawn && told.outcome() == StagePass::STOPPED)
      told.set_outcome(StagePass::FAILED);
    return told;
  }
  if (std::string why = why_impossible(pass); !why.empty())
    return ending(StagePass::FAILED, std::move(why));
  if (pass.withdrawn && now() > *pass.withdrawn + kWithdrawalDelay &&
      cluster_.racks.progress(pass.source_rack, id) == nullptr) {
    return ending(StagePass::STOPPED);
  }
  return {};
}

std::string Passes::drain_that_uses(const RackSpec& rack) const {
  for (const proto::Gang& gang : rack.gangs) {
    const proto::DrainRecord& drain = value_at(cluster_.ledger.drains.readable(), gang.id()).record;
    if (!gang.is_staging() && drain.state() != proto::DrainRecord::PAUSED) return gang.id();
  }
  return "";
}

void Passes::hold_cap(uint64_t cap, RackSpec& rack) const {
  if (drain_that_uses(rack).empty()) rack.lower_cap(cap);
}

// The cap holds for a pass that has been withdrawn too, until its last pages have crossed.
void Passes::list(Pass& pass, uint64_t cap, std::map<std::string, RackSpec>& specs) {
  proto::MoveOrder& order = pass.order;
  RackSpec& from = specs[pass.source_rack];
  RackSpec& to = specs[order.destination_rack()];
  hold_cap(cap, from);
  hold_cap(cap, to);
  to.senders.insert(pass.source_rack);
  const uint32_t most = std::min(kMostOrdersForRack, 2 * moves_for_cap(cap / 8.0));
  if (order.id() == 0 && value_at(ordered_from_, pass.source_rack) < most &&
      value_at(ordered_from_, order.source()) < kOrdersForHost &&
      cluster_.racks.expects_staging(order.destination_rack(), order.gang(), cap)) {
    order.set_id(random_id());
    for (const auto& each : {pass.source_rack, order.source()}) add_count(ordered_from_, each, +1);
  }
  if (order.id() != 0 && !pass.withdrawn) from.orders.push_back(order);
}

Passes::Work Passes::work() const {
  Work work;
  for (const Pass& pass : passes_) {
    work.racks.insert({pass.source_rack, pass.order.destination_rack()});
    if (cluster_.racks.progress(pass.source_rack, pass.order.id()) == nullptr) continue;
    if (const proto::GuestRecord* guest = cluster_.records.guest(pass.order.guest()))
      work.bytes +=
          guest->definition().memory_bytes() + ledger::local_bytes_of(guest->definition());
  }
  return work;
}

std::vector<Passes::Ended> Passes::fail_all(const std::string& reason) {
  std::vector<Ended> ended;
  for (const Pass& pass : std::exchange(passes_, {}))
    ended.push_back({pass.order.guest(), pass.round, ending(StagePass::FAILED, reason)});
  ordered_from_.clear();
  return ended;
}

size_t Passes::running() const {
  return std::ranges::count_if(passes_, [&](const Pass& pass) {
    return cluster_.racks.progress(pass.source_rack, pass.order.id()) != nullptr;
  });
}

double Passes::seconds_left(uint64_t cap) const {
  std::map<std::string_view, double> bytes;
  for (const Pass& pass : passes_) {
    const auto* progress = cluster_.racks.progress(pass.source_rack, pass.order.id());
    const double left =
        pass.order.core_bytes() * (progress != nullptr ? progress->share_left() : 1.0);
    bytes[pass.source_rack] += left;
    bytes[pass.order.destination_rack()] += left;
  }
  double seconds = 0;
  for (const auto& [rack, left] : bytes)
    seconds = std::max(seconds, 8 * left / cluster_.records.cap_within(rack, cap));
  return seconds;
}

}  // namespace gangway::control
