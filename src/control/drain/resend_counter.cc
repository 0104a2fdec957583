#include "control/drain/resend_counter.h"

#include "page/chunk.h"

namespace gangway::control {
namespace {

constexpr Duration kCountTimeout = 60s;
constexpr Duration kTallyRetryPeriod = 30s;

// A host whose record is unreadable is in no rack, but its pages still are.
const proto::HostRecord& last_record_of(const GangHistory& gang, const std::string& host) {
  const auto& hosts = gang.cluster.ledger.hosts;
  const auto& replaced = value_at(hosts.unreadable(), host).replaced;
  return replaced ? *replaced : value_at(hosts.readable(), host).record;
}

bool may_be_in(const GangHistory& gang, const std::string& rack, const std::string& host) {
  const std::string& known = last_record_of(gang, host).rack();
  return known.empty() || known == rack;
}

// A drain that is cancelled, or gives up, ends with moves that have not been committed.
std::vector<const proto::MoveRecord*> all_moves(const GangHistory& gang) {
  std::vector<const proto::MoveRecord*> moves;
  for (const std::string& name : gang.cluster.records.moves_of(gang.id()))
    moves.push_back(gang.cluster.ledger.moves.find(name));
  for (const std::string& guest : gang.cluster.records.uncommitted()) {
    const proto::MoveRecord& move = gang.cluster.ledger.guests.find(guest)->uncommitted().move();
    if (move.gang() == gang.id()) moves.push_back(&move);
  }
  return moves;
}

// Those of shut-off domains send no pages, but may send chunks.
std::vector<const proto::MoveRecord*> moves_that_send(const GangHistory& gang) {
  std::vector<const proto::MoveRecord*> moves = all_moves(gang);
  for (const std::string& name : gang.cluster.records.moves_of(definitions_of(gang.id()))) {
    const proto::MoveRecord* move = gang.cluster.ledger.moves.find(name);
    if (!move->domain().definition().libvirt().local_files().empty()) moves.push_back(move);
  }
  return moves;
}

// An earlier round may have sent any guest's pages into any rack that the staging has entered.
Names staging_sources(const GangHistory& gang, const std::string& rack) {
  const proto::Staging& staging = gang.record.staging();
  if (!has(staging.entered(), rack)) return {};
  Names sources(staging.former_sources().begin(), staging.former_sources().end());
  for (const proto::StagedGuest& guest : staging.guests()) sources.insert(guest.source());
  return sources;
}

// Any holder of an image may have sent its pages to a new holder. Those that were dropped under an
// earlier coordinator are no longer named, and were among the hosts that the drain empties.
Names replica_sources(const GangHistory& gang, const std::string& rack) {
  const auto is_there = [&](const std::string& host) { return may_be_in(gang, rack, host); };
  if (std::ranges::none_of(gang.replica_hosts, is_there)) return {};
  Names sources = gang.replica_hosts;
  if (gang.record.coordinator_term() != gang.cluster.term.number()) {
    for (const std::string& host : gang.cluster.records.hosts_in(gang.record)) sources.insert(host);
  }
  std::erase_if(sources, [&](auto& host) { return last_record_of(gang, host).rack() == rack; });
  return sources;
}

// A host of an unknown rack stands for that rack.
Names entered_racks(const GangHistory& gang) {
  Names racks = gang.entered;
  racks.erase("");
  for (const proto::MoveRecord* move : moves_that_send(gang)) {
    const std::string& host = move->destination();
    if (const std::string& rack = last_record_of(gang, host).rack(); !rack.empty()) {
      racks.insert(rack);
    } else if (gang.entered.contains("")) {
      racks.insert(host);
    }
  }
  return racks;
}

bool has_been_out(const GangHistory& gang, const std::string& host) {
  return gang.cluster.racks.health(host).left > gang.began ||
         gang.cluster.ledger.hosts.revision(host) > gang.record.started_after();
}

std::vector<const proto::MoveRecord*> moves_into(const GangHistory& gang, const std::string& rack) {
  std::vector<const proto::MoveRecord*> moves = all_moves(gang);
  std::erase_if(moves, [&](auto* move) { return !may_be_in(gang, rack, move->destination()); });
  return moves;
}

// A host that has been out may have lost records that its mirror never got. And pages that were in
// flight may reach a host only after the count.
bool may_have_lost_record(const GangHistory& gang, const std::string& rack) {
  for (const auto& [host, entry] : gang.cluster.ledger.hosts.unreadable()) {
    if (may_be_in(gang, rack, host)) return true;  // nobody follows its health
  }
  const auto was_out = [&](const std::string& host) { return has_been_out(gang, host); };
  const auto broke = [](auto* move) { return move->stats().pages().lost_in_flight() > 0; };
  // An earlier coordinator's knowledge of who was unreachable has gone with it. And hosts drop
  // their page caches if a drain is not announced for a while.
  return gang.is_taken_up_late || gang.record.staging().destination_failed() ||
         gang.record.coordinator_term() != gang.cluster.term.number() ||
         std::ranges::any_of(gang.cluster.records.hosts_in(rack), was_out) ||
         std::ranges::any_of(moves_into(gang, rack), broke);
}

// Only a failure allows a resend, and counting them takes a pass over the vaults.
bool may_have_resent(const GangHistory& gang) {
  if (gang.record.gang().dedup() != proto::Gang::RACK) return false;
  // A host can lose staged pages unseen: once the index is rebuilt, nobody asks it for them.
  if (!gang.record.staging().entered().empty()) return true;
  const auto troubled = [](const proto::MoveRecord* move) {
    return move->outcome() == proto::MoveRecord::ABORTED || !move->has_stats() ||
           move->stats().saw_failure() || move->stats().pages().lacked_bases() > 0;
  };
  const auto saw_failure = [&](const auto& rack) {
    return gang.cluster.racks.last_failure_at(rack) > gang.began ||
           may_have_lost_record(gang, rack);
  };
  return gang.cluster.records.unreadable_moves_of(gang.id()) > 0 ||
         !gang.cluster.records.what_hides_a_move_of(gang.id()).empty() ||
         std::ranges::any_of(entered_racks(gang), saw_failure) ||
         std::ranges::any_of(all_moves(gang), troubled);
}

// Nobody waits for a source that its own leader has lost. But a rack that is silent may be cut off
// from the coordinator alone, so its sources are asked.
proto::CountResends count_request_for(const GangHistory& gang, const std::string& rack) {
  Names sources = staging_sources(gang, rack);
  sources.merge(replica_sources(gang, rack));
  for (const proto::MoveRecord* move : moves_that_send(gang)) {
    if (may_be_in(gang, rack, move->destination())) sources.insert(move->source());
  }
  proto::CountResends request;
  request.set_gang(gang.id());
  for (const std::string& name : sources) {
    const proto::HostRecord& host = last_record_of(gang, name);
    const RackLinks& racks = gang.cluster.racks;
    if (host.address().empty() || (racks.unreachable(name) && racks.reachable(host.rack())))
      continue;
    proto::CountResends::Source& source = *request.add_sources();
    source.set_name(name);
    source.set_address(host.address());
    source.set_rack(host.rack());
  }
  return request;
}

bool have_all_answered(const GangHistory& gang, const Names& sources,
                       const proto::ResendCount& resends) {
  return std::ranges::all_of(sources, [&](const std::string& source) {
    return !has_been_out(gang, source) && has(resends.answered_sources(), source);
  });
}

// A pass has no record. So each source must have stayed up and have answered, and they must have
// named a pass for each guest. The confirmed ids are of moves and passes alike.
bool are_passes_known(const GangHistory& gang, const std::string& rack,
                      const proto::ResendCount& resends) {
  if (!have_all_answered(gang, staging_sources(gang, rack), resends)) return false;
  std::set<uint64_t> confirmed(resends.confirmed_moves().begin(), resends.confirmed_moves().end());
  const proto::Staging& staging = gang.record.staging();
  for (const proto::MoveRecord* move : moves_into(gang, rack)) confirmed.erase(move->id());
  size_t guests = 0;
  for (const proto::StagedGuest& guest : staging.guests()) {
    guests += gang.cluster.records.rack_of(guest.destination()) == rack;
  }
  return confirmed.size() >= guests && !staging.source_failed() &&
         staging.pages().lost_in_flight() == 0;
}

// The count is exact if the rack has forgotten nothing, or if the sources know all that arrived.
bool is_exact(const GangHistory& gang, const std::string& rack, const proto::ResendCount& resends) {
  const std::set<uint64_t> confirmed_moves(resends.confirmed_moves().begin(),
                                           resends.confirmed_moves().end());
  const auto is_known = [&](const proto::MoveRecord* move) {
    return confirmed_moves.contains(move->id()) && move->has_stats() &&
           move->stats().pages().lost_in_flight() == 0;
  };
  if (!gang.cluster.records.what_hides_a_move_of(gang.id()).empty()) return false;
  return !may_have_lost_record(gang, rack) ||
         (gang.cluster.records.unreadable_moves_of(gang.id()) == 0 &&
          are_passes_known(gang, rack, resends) && resends.replica_pages_in_flight() == 0 &&
          have_all_answered(gang, replica_sources(gang, rack), resends) &&
          std::ranges::all_of(moves_into(gang, rack), is_known));
}

Task<> count_in_rack(const GangHistory& gang, std::string rack, api::Drain& summary) {
  for (const Time give_up = now() + kTallyRetryPeriod; !gang.cluster.term.over();) {
    try {
      const Time asked = now();
      const auto reply = co_await gang.cluster.racks.ask<proto::ResendCount>(
          rack, count_request_for(gang, rack), kCountTimeout);
      co_await gang.cluster.racks.refresh(rack);  // the leader may have lost a host just before
      // A host that has come back meanwhile may know of more.
      if (gang.cluster.racks.last_failure_at(rack) > asked && now() < give_up) continue;
      for (const auto& [cause, pages] : reply.resent()) {
        if (cause == page::kResentChunks) {
          summary.mutable_pages()->set_disk_bytes_resent(summary.pages().disk_bytes_resent() +
                                                         pages * page::kChunkBytes);
          continue;
        }
        (*summary.mutable_resent_by_cause())[cause] += pages;
        summary.set_resent(summary.resent() + pages);
      }
      // Without a failure they are only still on their way.
      if (reply.replica_pages_in_flight() > 0 && may_have_lost_record(gang, rack)) {
        summary.mutable_pages()->set_lost_in_flight(summary.pages().lost_in_flight() +
                                                    reply.replica_pages_in_flight());
      }
      if (!is_exact(gang, rack, reply)) summary.add_uncounted_racks(rack);
      co_return;
    } catch (const Error& error) {
      if (now() >= give_up) {
        spdlog::warn("counting resends into rack {}: {} (drain={})", rack, error.what(), gang.id());
        summary.add_uncounted_racks(rack);
        co_return;
      }
    }
    co_await sleep(100ms);
  }
}

}  // namespace

Task<api::Drain> count_resends(GangHistory gang) {
  api::Drain resends;
  if (may_have_resent(gang)) {
    TaskGroup counting;
    for (const auto& rack : entered_racks(gang)) counting.start(count_in_rack(gang, rack, resends));
    co_await counting.join();
  }
  co_return resends;
}

// Moves count only the chunks that the index remembers, and the sources' records only those of
// sources that answer.
void add_resends(const api::Drain& resends, api::Drain& summary) {
  const uint64_t by_moves = summary.pages().disk_bytes_resent();
  const uint64_t lost = summary.pages().lost_in_flight() + resends.pages().lost_in_flight();
  summary.MergeFrom(resends);
  if (lost > 0) summary.mutable_pages()->set_lost_in_flight(lost);
  if (by_moves > summary.pages().disk_bytes_resent())
    summary.mutable_pages()->set_disk_bytes_resent(by_moves);
}

}  // namespace gangway::control
