#include "dedup/crossings.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "rack/pacer.h"

namespace gangway::dedup {

proto::Crossings Crossings::list(const proto::ListCrossings& request) const {
  constexpr size_t kFramesInReply = 2048;
  const absl::flat_hash_set<uint64_t> only(request.only().begin(), request.only().end());
  const size_t first = std::min<size_t>(request.cursor(), known_.size());
  const size_t end = std::min(first + kFramesInReply, known_.size());
  proto::Crossings reply;
  for (size_t i = first; i < end; ++i) {
    if (!only.empty() && !only.contains(known_[i].frame)) continue;
    proto::Crossings::Frame& frame = *reply.add_frames();
    frame.set_id(known_[i].frame);
    frame.set_origin(static_cast<uint32_t>(known_[i].origin));
    if (request.parts() == 0) continue;
    for (const page::Name name : *known_[i].names) {
      if (name % request.parts() == request.part()) frame.add_names(name);
    }
  }
  reply.set_cursor(end < known_.size() ? end : 0);
  return reply;
}

Departures::Departures(rack::Member& member) : member_(member) {
  member.network().router().on<proto::ListDepartures>(
      net::Allow::kHosts, [this](auto& request, net::Call& call) -> Task<proto::Crossings> {
        const auto found = sent_.find({request.list().gang(), call.caller().rack});
        if (found == sent_.end()) co_return proto::Crossings();
        rack::Pacer::attach(member_, *call.connection);
        proto::Crossings reply = found->second.crossings->list(request.list());
        if (reply.cursor() == 0) {
          reply.mutable_moves()->Assign(found->second.moves.begin(), found->second.moves.end());
        }
        co_return reply;
      });
}

std::shared_ptr<Crossings> Departures::witness(const proto::MoveOrder& order) {
  const bool was_empty = sent_.empty();
  ToRack& sent = sent_[{order.gang(), order.destination_rack()}];
  sent.moves.push_back(order.id());
  sent.last_open = now();
  if (was_empty) spawn("forgetting departures", forget_closed_gangs());
  return sent.crossings;
}

// A new lead or coordinator may announce no gangs for a while.
Task<> Departures::forget_closed_gangs() {
  constexpr Duration kKept = 5min;
  while (!sent_.empty()) {
    co_await sleep(kKept / 10);
    const auto& open = member_.view().gangs();
    for (auto& [key, sent] : sent_) {
      if (std::ranges::count(open, key.first, &proto::Gang::id) != 0) sent.last_open = now();
    }
    std::erase_if(sent_, [&](const auto& entry) { return entry.second.last_open + kKept < now(); });
  }
}

}  // namespace gangway::dedup
