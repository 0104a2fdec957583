#include "rack/admission.h"

#include <algorithm>
#include <ranges>

namespace gangway::rack {
namespace {

// The limit on moves. It begins at the minimum. The maximum is for hosts that cannot fill the
// uplink however many moves they run: it allows for short moves, and for long ones that are slow.
constexpr size_t kMinMoves = 4;
constexpr size_t kMaxShortMoves = 16;
constexpr double kSlowMoveBytesPerSecond = 50e6;

// The limit rises while a smaller share of the senders waits for the uplink, and falls while more
// than twice that share does. Those that wait fill the gap when a move ends.
constexpr double kMinWaitingShare = 0.3;

// It bounds the memory and the threads that moves take from a host.
constexpr int kMaxMovesPerHost = 8;

// A guest is a heavy writer if its writes take this share of the cap. Two of them might both fail
// to converge where either would alone, so the second waits for the first, unless it is critical.
constexpr double kHeavyWriteShare = 0.125;

// A move starts this many times earlier than its hosts say that it must. In a rack of 32 hosts,
// moves that had all the uplink they wanted took up to three times as long as planned.
constexpr double kStartMargin = 3;

// More moves start, whatever the limit, while those that run have fewer seconds than this to send.
// A domain takes up to a second to send its first page, and what is left of a move is only an
// estimate.
constexpr double kLookaheadForDomain = 2.5;
constexpr double kLookaheadForEmulated = 0.25;
constexpr double kRoomyUplink = 0.7;  // a share of the cap

constexpr int kTicksToFullSpeed = 3;
constexpr int kMostTicksToStart = 10;
constexpr int kTicksStillBusy = 5;  // a busy host has idle moments

// The coordinator needs a moment to learn that an order has been carried out.
constexpr Duration kRepeatDelay = 1s;

// How long a move needs even if the uplink never makes it wait. It gets about half of its
// destination, which mirrors as much as it receives.
double seconds_left(const proto::MoveOrder& order, double share_left) {
  return 2 * share_left * order.host_seconds();
}

// A domain's move needs a moment to show how much it can send. Moves that are started meanwhile
// cannot be taken back, and would all share the uplink, and end, together.
bool is_starting(const Admission::Move& move) {
  return !move.order.uuid().empty() && !move.progress.bulk_done() &&
         move.ticks_sending < kTicksToFullSpeed && move.ticks < kMostTicksToStart;
}

// Whether a move will have sent its cold pages in less time than it took to begin sending them.
bool is_ending(const Admission::Move& move) {
  if (move.ticks_sending < kTicksToFullSpeed) return move.progress.bulk_done();
  const double left = move.progress.share_left();
  const int ticks_to_start = std::min(move.ticks - move.ticks_sending + 1, kMostTicksToStart);
  return move.progress.bulk_done() || left * move.ticks_sending < (1 - left) * ticks_to_start;
}

}  // namespace

void Admission::set_orders(const proto::SyncRack& sync_request) {
  if (idle()) {  // this drain may be nothing like the last
    limit_ = kMinMoves;
    used_ = 0;
  }
  orders_.assign(sync_request.orders().begin(), sync_request.orders().end());
  unordered_bytes_ = sync_request.unordered_bytes();
  cap_ = std::max(sync_request.cap_bits_per_second() / 8.0, 1.0);
  for (const proto::MoveOrder& order : orders_) {
    if (order.destination_is_busy()) note_busy(order.destination());
  }
}

void Admission::note_busy(const std::string& host) { busy_[host] = kTicksStillBusy; }

void Admission::observe(double waiting, double used) {
  used_ = used;
  for (auto& [host, ticks] : busy_) --ticks;
  std::erase_if(busy_, [](const auto& host) { return host.second == 0; });
  for (auto& [id, move] : running_) {
    ++move.ticks;
    move.ticks_sending += move.progress.share_left() < 1 && !move.progress.awaits_destination();
  }
  const size_t bulk = count_bulk();
  const bool may_grow = std::ranges::none_of(running_ | std::views::values, is_starting);
  if (waiting > 2 * kMinWaitingShare * bulk) {
    limit_ = std::max(kMinMoves + 1, std::min(limit_, bulk)) - 1;
  } else if (waiting < kMinWaitingShare * bulk && bulk >= limit_ && may_grow) {
    // The emptier the uplink, the larger the step: an idle one doubles the limit.
    const auto step = static_cast<size_t>(1 + limit_ * std::max(0.0, 1 - used));
    limit_ = std::min(max_moves(), limit_ + step);
  }
}

size_t Admission::count_bulk() const {
  return std::ranges::count_if(running_,
                               [](const auto& move) { return !move.second.progress.bulk_done(); });
}

size_t Admission::max_moves() const {
  return kMaxShortMoves + static_cast<size_t>(cap_ / kSlowMoveBytesPerSecond);
}

const proto::MoveOrder* Admission::admit(Time now) {
  std::erase_if(finished_, [&](const auto& move) { return move.second <= now; });
  const double uplink_seconds = backlog();
  set_priorities(uplink_seconds);
  const auto is_full_for = [&, bulk = count_bulk(),
                            in_hand = seconds_in_hand()](const auto& order) {
    // The coordinator bounds the moves of domains, by their hosts' cores.
    if (!order.uuid().empty() && in_hand < kLookaheadForDomain && used_ < kRoomyUplink)
      return false;
    const double lookahead = order.uuid().empty() ? kLookaheadForEmulated : kLookaheadForDomain;
    return bulk >= (in_hand < lookahead ? max_moves() : limit_);
  };
  const auto is_heavy_writer = [&](const proto::MoveOrder& order) {
    return order.write_bytes_per_second() >= kHeavyWriteShare * cap_;
  };
  const bool has_heavy_writer =
      std::ranges::any_of(running_ | std::views::values, is_heavy_writer, &Move::order);

  const proto::MoveOrder* best = nullptr;
  int least = 0;
  for (const proto::MoveOrder& order : orders_) {
    if (!is_waiting(order)) continue;
    if (order.replaces() != 0) {  // it takes the place of a running move
      best = &order;
      break;
    }
    const bool critical = kStartMargin * seconds_left(order, 1) > uplink_seconds;
    if (!critical && (is_full_for(order) || (has_heavy_writer && is_heavy_writer(order)))) continue;
    if (!order.uuid().empty() &&
        (has_enough_to_do(order.source()) || has_enough_to_do(order.destination()))) {
      continue;
    }
    const std::optional<int> shared = contention(order);
    if (!shared || (best != nullptr && *shared >= least)) continue;
    best = &order;
    least = *shared;
  }
  if (best == nullptr) return nullptr;
  Move& move = running_[best->id()];
  move.order = *best;
  move.progress.set_id(best->id());
  move.progress.set_share_left(1);
  return &move.order;
}

// How long the uplink needs for the cold pages of the running moves.
double Admission::seconds_in_hand() const {
  double bytes = 0;
  for (const auto& [id, move] : running_) {
    if (!move.progress.bulk_done()) bytes += move.progress.share_left() * move.order.core_bytes();
  }
  return bytes / cap_;
}

// How long the uplink needs for all that is left, in seconds.
double Admission::backlog() const {
  double bytes = unordered_bytes_;
  for (const auto& [id, move] : running_) {
    bytes += move.progress.share_left() * move.order.core_bytes();
  }
  for (const proto::MoveOrder& order : orders_) {
    if (is_waiting(order)) bytes += order.core_bytes();
  }
  return bytes / cap_;
}

// A move is as pressing as the time that it still needs.
// A guest that writes as fast as an equal share of the uplink is as pressing as any: each second of
// its move adds to what it must send, and its rounds should end while others still fill the uplink.
void Admission::set_priorities(double uplink_seconds) {
  double longest = uplink_seconds;
  for (auto& [id, move] : running_) {
    move.priority = seconds_left(move.order, move.progress.share_left());
    longest = std::max(longest, move.priority);
  }
  for (auto& [id, move] : running_) {
    const double writes = move.order.write_bytes_per_second() / cap_ * running_.size();
    move.priority = std::clamp(writes, longest > 0 ? move.priority / longest : 0, 1.0);
  }
}

// Two large moves can keep a host busy, and more would only reach their pauses together. So it gets
// another if it has been idle in part, or just in time to take the place of one.
bool Admission::has_enough_to_do(const std::string& host) const {
  constexpr int kLargeMoves = 2;
  constexpr double kLargeSeconds = 0.75;  // shorter ones mostly wait for libvirt
  int large = 0;
  bool may_be_busy = busy_.contains(host);
  for (const auto& [id, move] : running_) {
    if ((move.order.source() != host && move.order.destination() != host) ||
        move.order.host_seconds() < kLargeSeconds || is_ending(move)) {
      continue;
    }
    ++large;
    may_be_busy |= is_starting(move);
  }
  return large >= kLargeMoves && may_be_busy;
}

// Counts how often the order shares a host or a destination rack with a move that is sending cold
// pages. Returns nothing if the order must wait.
std::optional<int> Admission::contention(const proto::MoveOrder& order) const {
  int at_source = 0;
  int at_destination = 0;
  int shared = 0;
  for (const auto& [id, other] : running_) {
    const bool same_source = other.order.source() == order.source();
    const bool same_destination = other.order.destination() == order.destination();
    const bool same_rack = other.order.destination_rack() == order.destination_rack();
    at_source += same_source;
    at_destination += same_destination;
    if (!other.progress.bulk_done()) shared += same_source + same_destination + same_rack;
  }
  if (std::max(at_source, at_destination) >= kMaxMovesPerHost) return std::nullopt;
  return shared;
}

void Admission::note_progress(const proto::MoveProgress& progress, std::string_view source) {
  const auto move = running_.find(progress.id());
  if (move == running_.end() || move->second.order.source() != source) return;
  proto::MoveProgress& known = move->second.progress;
  if (progress.is_winding_down()) return known.set_is_winding_down(true);
  known.set_share_left(progress.share_left() >= 0 ? std::min(progress.share_left(), 1.0F) : 0);
  known.set_uplink_wait_seconds(std::max(0.0F, progress.uplink_wait_seconds()));
  known.set_awaits_destination(progress.awaits_destination());
  known.set_bulk_done(known.bulk_done() || progress.bulk_done());
}

void Admission::finished(uint64_t id, Time now) {
  running_.erase(id);
  finished_[id] = now + kRepeatDelay;
}

double Admission::priority(uint64_t id, std::string_view source) const {
  const auto move = running_.find(id);
  const bool known = move != running_.end() && move->second.order.source() == source;
  return known ? move->second.priority : 0;
}

}  // namespace gangway::rack
