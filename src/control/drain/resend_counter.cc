#include "control/drain/resend_counter.h"

namespace gangway::control {
namespace {

constexpr Duration kCountTimeout = 60s;
constexpr Duration kTallyRetryPeriod = 30s;

// A host whose record is unreadable is in no rack, but its pages still are.
const proto::HostRecord& last_record_of(const DrainState& state, const std::string& host) {
  const auto& hosts = state.cluster.ledger.hosts;
  const auto& replaced = value_at(hosts.unreadable(), host).replaced;
  return replaced ? *replaced : value_at(hosts.all(), host).record;
}

bool may_be_in(const DrainState& state, const std::string& rack, const std::string& host) {
  const std::string& known = last_record_of(state, host).rack();
  return known.empty() || known == rack;
}

// A host of an unknown rack stands for that rack.
Names entered_racks(const DrainState& state) {
  Names racks = state.entered;
  racks.erase("");
  for (const std::string& name : state.cluster.records.moves_of(state.id())) {
    const std::string& host = state.cluster.ledger.moves.find(name)->destination();
    if (const std::string& rack = last_record_of(state, host).rack(); !rack.empty()) {
      racks.insert(rack);
    } else if (state.entered.contains("")) {
      racks.insert(host);
    }
  }
  return racks;
}

bool has_been_out(const DrainState& state, const std::string& host) {
  return state.cluster.racks.health(host).left > state.began ||
         state.cluster.ledger.hosts.revision(host) > state.record.started_after();
}

// A core transfer is recorded in `copies` logs, and a host that is out may lose its log or the end
// of it.
bool may_have_lost_record(const DrainState& state, const std::string& rack) {
  const auto was_out = [&](const std::string& host) { return has_been_out(state, host); };
  // One that is still out may have been cut off from its mirror first.
  const auto is_still_out = [&](const std::string& host) {
    return was_out(host) && !state.cluster.racks.live(host);
  };
  for (const auto& [host, entry] : state.cluster.ledger.hosts.unreadable()) {
    if (may_be_in(state, rack, host)) return true;  // nobody follows its health
  }
  const auto& hosts = state.cluster.records.hosts_in(rack);
  // An earlier coordinator's knowledge of who was unreachable has gone with it. And hosts drop
  // their page caches if a drain is not announced for a while.
  return state.is_taken_up_late || state.record.staging().destination_failed() ||
         state.record.coordinator_term() != state.cluster.term.number() ||
         std::ranges::any_of(hosts, is_still_out) ||
         std::ranges::count_if(hosts, was_out) >= state.record.gang().copies();
}

// Only a failure allows a resend, and counting them takes a pass over the vaults.
bool may_have_resent(const DrainState& state) {
  if (state.record.gang().dedup() != proto::Gang::RACK) return false;
  const auto troubled = [&](const std::string& name) {
    const proto::MoveRecord& move = *state.cluster.ledger.moves.find(name);
    return move.outcome() == proto::MoveRecord::ABORTED || !move.has_stats() ||
           move.stats().saw_failure();
  };
  const auto saw_failure = [&](const auto& rack) {
    return state.cluster.racks.last_failure_at(rack) > state.began ||
           may_have_lost_record(state, rack);
  };
  return state.cluster.records.unreadable_moves_of(state.id()) > 0 ||
         !state.cluster.records.what_hides_a_move_of(state.id()).empty() ||
         std::ranges::any_of(entered_racks(state), saw_failure) ||
         std::ranges::any_of(state.cluster.records.moves_of(state.id()), troubled);
}

std::vector<const proto::MoveRecord*> moves_into(const DrainState& state, const std::string& rack) {
  std::vector<const proto::MoveRecord*> moves;
  for (const std::string& name : state.cluster.records.moves_of(state.id())) {
    const proto::MoveRecord* move = state.cluster.ledger.moves.find(name);
    if (may_be_in(state, rack, move->destination())) moves.push_back(move);
  }
  return moves;
}

// Nobody waits for a source that its own leader has lost. But a rack that is silent may be cut off
// from the coordinator alone, so its sources are asked.
proto::CountResends count_request_for(const DrainState& state, const std::string& rack) {
  Names sources;
  for (const proto::MoveRecord* move : moves_into(state, rack)) sources.insert(move->source());
  for (const proto::StagedGuest& guest : state.record.staging().guests()) {
    if (state.cluster.records.rack_of(guest.destination()) == rack) sources.insert(guest.source());
  }
  proto::CountResends request;
  request.set_gang(state.id());
  for (const std::string& name : sources) {
    const proto::HostRecord& host = last_record_of(state, name);
    const RackLinks& racks = state.cluster.racks;
    if (host.address().empty() || (racks.unreachable(name) && racks.reachable(host.rack())))
      continue;
    proto::CountResends::Source& source = *request.add_sources();
    source.set_name(name);
    source.set_address(host.address());
  }
  return request;
}

// A pass has no record. So its source must have stayed up, and the sources must have named one for
// each guest. `confirmed` has the ids of moves and passes alike.
bool are_passes_known(const DrainState& state, const std::string& rack,
                      std::set<uint64_t> confirmed) {
  const proto::Staging& staging = state.record.staging();
  for (const proto::MoveRecord* move : moves_into(state, rack)) confirmed.erase(move->id());
  size_t guests = 0;
  for (const proto::StagedGuest& guest : staging.guests()) {
    if (has_been_out(state, guest.source())) return false;
    guests += state.cluster.records.rack_of(guest.destination()) == rack;
  }
  return confirmed.size() >= guests && !staging.source_failed() &&
         staging.pages().lost_in_flight() == 0;
}

// The count is exact if the rack has forgotten nothing, or if the sources know all that arrived.
bool is_exact(const DrainState& state, const std::string& rack, const proto::ResendCount& resends) {
  const std::set<uint64_t> confirmed_moves(resends.confirmed_moves().begin(),
                                           resends.confirmed_moves().end());
  const auto is_known = [&](const proto::MoveRecord* move) {
    return confirmed_moves.contains(move->id()) && move->has_stats() &&
           move->stats().pages().lost_in_flight() == 0;
  };
  if (!state.cluster.records.what_hides_a_move_of(state.id()).empty()) return false;
  return !may_have_lost_record(state, rack) ||
         (state.cluster.records.unreadable_moves_of(state.id()) == 0 &&
          are_passes_known(state, rack, confirmed_moves) &&
          std::ranges::all_of(moves_into(state, rack), is_known));
}

Task<> count_in_rack(const DrainState& state, std::string rack, api::Drain& summary) {
  for (const Time give_up = now() + kTallyRetryPeriod; !state.cluster.term.over();) {
    try {
      const Time asked = now();
      const auto reply = co_await state.cluster.racks.ask<proto::ResendCount>(
          rack, count_request_for(state, rack), kCountTimeout);
      co_await state.cluster.racks.refresh(rack);  // the leader may have lost a host just before
      // A host that has come back meanwhile may know of more.
      if (state.cluster.racks.last_failure_at(rack) > asked && now() < give_up) continue;
      for (const auto& [cause, pages] : reply.resent()) {
        (*summary.mutable_resent_by_cause())[cause] += pages;
        summary.set_resent(summary.resent() + pages);
      }
      if (!is_exact(state, rack, reply)) summary.add_uncounted_racks(rack);
      co_return;
    } catch (const Error& error) {
      if (now() >= give_up) {
        spdlog::warn("counting resends into rack {}: {} (drain={})", rack, error.what(),
                     state.id());
        summary.add_uncounted_racks(rack);
        co_return;
      }
    }
    co_await sleep(100ms);
  }
}

}  // namespace

Task<api::Drain> count_resends(const DrainState& state) {
  api::Drain resends;
  if (may_have_resent(state)) {
    TaskGroup counting;
    for (const auto& rack : entered_racks(state))
      counting.start(count_in_rack(state, rack, resends));
    co_await counting.join();
  }
  co_return resends;
}

}  // namespace gangway::control
