#include "dedup/sent_log.h"

#include <algorithm>

#include "rack/pacer.h"

namespace gangway::dedup {

SentLog::SentLog(rack::Member& member) : member_(member) {
  member.network().router().on<proto::ListSent>(
      net::Allow::kHosts, [this](auto& request, net::Call& call) -> Task<proto::CoreTransfers> {
        const auto found = sent_.find({request.list().gang(), call.caller().rack});
        if (found == sent_.end()) co_return proto::CoreTransfers();
        rack::Pacer::attach(member_, *call.connection);
        proto::CoreTransfers reply = found->second.core_transfers->list(request.list());
        if (reply.cursor() == 0) {
          reply.mutable_moves()->Assign(found->second.moves.begin(), found->second.moves.end());
          reply.set_replica_pages_in_flight(found->second.replica_pages_in_flight);
        }
        co_return reply;
      });
}

std::shared_ptr<CoreTransferLog> SentLog::open_move(const proto::MoveOrder& order) {
  ToRack& sent = open(order.gang(), order.destination_rack());
  sent.moves.push_back(order.id());
  return sent.core_transfers;
}

std::shared_ptr<CoreTransferLog> SentLog::open_files(const proto::MoveOrder& order) {
  return open(order.gang(), order.destination_rack()).core_transfers;
}

void SentLog::note_replica_sent(const std::string& gang, const std::string& rack, size_t pages) {
  open(gang, rack).replica_pages_in_flight += pages;
}

void SentLog::note_replica_arrived(const std::string& gang, const std::string& rack,
                                   CoreTransfer frame) {
  const auto found = sent_.find({gang, rack});
  if (found == sent_.end()) return;  // the gang closed long ago
  uint64_t& in_flight = found->second.replica_pages_in_flight;
  in_flight -= std::min<uint64_t>(in_flight, frame.fingerprints->size());
  found->second.core_transfers->add(std::move(frame));
}

SentLog::ToRack& SentLog::open(const std::string& gang, const std::string& rack) {
  const bool was_empty = sent_.empty();
  ToRack& sent = sent_[{gang, rack}];
  sent.last_open = now();
  if (was_empty) spawn("forgetting departures", forget_closed_gangs());
  return sent;
}

uint64_t SentLog::memory_of_stagings() const {
  uint64_t sum = 0;
  for (const auto& [key, sent] : sent_) {
    if (member_.is_staging(key.first)) sum += sent.core_transfers->bytes();
  }
  return sum;
}

// A new leader or coordinator may announce no gangs for a while. And a drain is not announced to
// the staged racks that it leaves out, so only the ledger says that a gang has closed.
Task<> SentLog::forget_closed_gangs() {
  constexpr Duration kKept = 5min;
  while (!sent_.empty()) {
    co_await sleep(kKept / 10);
    const auto& open = member_.view().gangs();
    for (auto& [key, sent] : sent_) {
      if (std::ranges::count(open, key.first, &proto::Gang::id) != 0) sent.last_open = now();
    }
    for (auto entry = sent_.begin(); entry != sent_.end();) {
      std::optional<Error> refusal;
      if (entry->second.last_open + kKept < now())
        refusal = co_await try_await(member_.permissions().get_new(entry->first.first));
      entry = refusal && refusal->kind() == Error::kDenied ? sent_.erase(entry) : std::next(entry);
    }
  }
}

}  // namespace gangway::dedup
