#include "move/wind_down.h"

namespace gangway::move {

// Pages may stand still for this much longer while TCP is retransmitting, as at the destination.
constexpr Duration kRetransmissionPatience = 45s;

Task<bool> let_pages_arrive(rack::Member& member, uint64_t order, transfer::PageSender& pages,
                            const net::Connection& destination, rack::Pacer& pacer,
                            Duration patience) {
  pacer.set_urgency(proto::AskGrant::CATCHING_UP);  // other moves may be waiting for those pages
  proto::MoveProgress progress;
  progress.set_id(order);
  progress.set_is_winding_down(true);
  member.tell_progress(progress);
  const auto sent_at = [&] {
    const Duration more = destination.has_unacknowledged() ? kRetransmissionPatience : 0s;
    return std::min(now(), pacer.granted_at() + more);
  };
  co_return co_await pages.stop_sending(patience, sent_at);
}

}  // namespace gangway::move
