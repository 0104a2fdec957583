#include "sim/fakes/wire.h"

namespace gangway::sim {
namespace {

constexpr size_t kSegmentSize = 8948;
constexpr size_t kReceiveBuffer = 256 * kKiB;
constexpr size_t kWindowAfterTimeout = 1;  // in writes
constexpr Duration kLatency = 100us;
constexpr Duration kFirstTimeout = 200ms;

struct Window {
  std::deque<std::pair<Time, size_t>> packets;
  size_t bytes = 0;
  uint64_t total = 0;
};

uint64_t cap_bytes = 0;
auto& windows = *new std::map<std::pair<std::string, bool>, Window>;
auto& sockets = *new std::vector<Socket*>;

void count(const std::string& rack, bool inbound, size_t bytes) {
  if (rack.empty() || cap_bytes == 0) return;
  Window& window = windows[{rack, inbound}];
  window.packets.emplace_back(now(), bytes);
  window.bytes += bytes;
  window.total += bytes;
  for (; window.packets.front().first <= now() - 1s; window.packets.pop_front()) {
    window.bytes -= window.packets.front().second;
  }
  require(window.bytes <= cap_bytes, "promise 6: {} bytes went {} {} in a second; the cap is {}",
          window.bytes, inbound ? "into" : "out of", rack, cap_bytes);
  if (window.bytes > cap_bytes * 0.8) world().seen["an uplink was over 80% full"] = 1;
}

// Returns when those bytes have left a machine whose link may be slow, or nothing if it drops them.
// Short packets pass its queue.
std::optional<Time> queue_on_link(Machine& from, const Machine& to, size_t bytes) {
  constexpr size_t kShortBytes = 2000;
  if (bytes < kShortBytes || &from == &to) return now();
  if (now() < from.link_is_crowded_until && from.rack != to.rack && !to.rack.empty()) return {};
  if (from.link_bytes_per_second == 0) return now();
  const Time begins = std::max(now(), from.link_is_busy_until);
  if (begins > now() + 100ms) return {};
  return from.link_is_busy_until = begins + from_seconds(bytes / from.link_bytes_per_second);
}

}  // namespace

uint64_t bytes_out_of(const std::string& rack) { return windows[{rack, false}].total; }

void enforce_cap(uint64_t bits_per_second) {
  cap_bytes = bits_per_second / 8;
  windows.clear();
}

bool cross(const Machine& from, const Machine& to, size_t bytes) {
  // What is lost on the way is lost next to the machine that is cut off.
  const bool arrives = from.reaches(to);
  if (from.rack != to.rack && from.powered && !from.mute && from.side == 0) {
    count(from.rack, false, bytes);
  }
  if (from.rack != to.rack && arrives) count(to.rack, true, bytes);
  return arrives;
}

Socket::Socket(Process& process) : process_(process) {
  info_.segment_size = kSegmentSize;
  sockets.push_back(this);
}

std::pair<Socket*, Socket*> Socket::connect(Process& client, Process& server) {
  auto* near = new Socket(client);
  auto* far = new Socket(server);
  near->peer_ = far;
  far->peer_ = near;
  return {near, far};
}

void Socket::close_all_of(const Process& process) {
  for (Socket* socket : sockets) {
    if (&socket->process_ == &process) socket->close();
  }
}

void Socket::send(std::string bytes, size_t encrypted_size) {
  unacknowledged_.push_back({std::move(bytes), encrypted_size});
  transmit();
}

bool Socket::put_on_wire(size_t payload) {
  const size_t packets = std::max<size_t>(1, (payload + kSegmentSize - 1) / kSegmentSize);
  const size_t bytes = payload + packets * net::kPacketHeaders;
  info_.wire_bytes += bytes;
  const bool arrives = cross(process_.machine, peer_machine(), bytes);
  if (arrives) peer_->info_.wire_bytes_received += bytes;
  return arrives && !world().one_in(10 * world().hiccup_odds);
}

void Socket::transmit() {
  uint64_t end = info_.acknowledged;
  for (size_t i = 0; open_ && i < unacknowledged_.size(); ++i) {
    const Segment& segment = unacknowledged_[i];
    end += segment.encrypted_size;
    if (i < sent_) continue;
    if (timeouts_ > 0 && i >= kWindowAfterTimeout) break;
    if (peer_->open_ && peer_->inbox_.size() > kReceiveBuffer) break;
    if (is_paced_out(segment.encrypted_size)) break;
    ++sent_;
    const std::optional<Time> leaves =
        queue_on_link(process_.machine, peer_machine(), segment.encrypted_size);
    if (!leaves || !put_on_wire(segment.encrypted_size)) continue;
    const bool slow = process_.machine.slowness == proto::SLOW_LINK ||
                      peer_machine().slowness == proto::SLOW_LINK;
    last_arrival_ = std::max(last_arrival_, *leaves + world().delay(slow ? 5ms : kLatency, 50ms));
    world().at(last_arrival_, nullptr, [=, this] { peer_->arrive(segment, end); });
  }
  retransmit_later();
}

// As in Linux, a wait that has begun is not cut short when the socket is let go.
bool Socket::is_paced_out(size_t bytes) {
  if (now() < paced_until_) return true;
  if (!is_held_) return false;
  paced_until_ = now() + from_seconds(1.0 * bytes / (net::kHeldSegmentsPerSecond * kSegmentSize));
  world().at(paced_until_, nullptr, [this] { transmit(); });
  return false;
}

void Socket::retransmit_later() {
  if (unacknowledged_.empty() || !open_ || std::exchange(timer_set_, true)) return;
  const Duration doubled = kFirstTimeout * (1 << std::min(timeouts_, 5));
  world().after(is_steady_ ? std::min<Duration>(doubled, 1s) : doubled, nullptr,
                [this, acknowledged = info_.acknowledged] {
                  timer_set_ = false;
                  if (info_.acknowledged == acknowledged && sent_ > 0) {
                    ++timeouts_;
                    sent_ = 0;
                  }
                  transmit();
                });
}

void Socket::arrive(const Segment& segment, uint64_t end) {
  if (!open_) return send_reset();
  if (end - segment.encrypted_size == received_) {
    received_ = end;
    inbox_ += segment.bytes;
    wake();
  }
  if (!put_on_wire(0)) return;
  world().after(kLatency, nullptr, [sender = peer_, received = received_] {
    for (; sender->open_ && sender->info_.acknowledged < received;
         sender->unacknowledged_.pop_front()) {
      sender->info_.acknowledged += sender->unacknowledged_.front().encrypted_size;
      sender->sent_ -= sender->sent_ > 0;
      sender->timeouts_ = 0;
    }
    sender->transmit();
  });
}

Task<> Socket::wait_for_bytes() {
  while (inbox_.empty() && open_) co_await readable_.wait();
}

size_t Socket::receive(MutableBytes into) {
  if (!open_) throw Error(Error::kUnknown, "the connection was closed");
  const bool was_full = inbox_.size() > kReceiveBuffer;
  const size_t count = inbox_.copy(reinterpret_cast<char*>(into.data()), into.size());
  inbox_.erase(0, count);
  if (was_full) world().after(kLatency, nullptr, [this] { peer_->transmit(); });
  return count;
}

void Socket::close() {
  if (!std::exchange(open_, false)) return;
  unacknowledged_.clear();
  inbox_.clear();
  wake();
  send_reset();
}

void Socket::send_reset() {
  if (!peer_->open_ || !put_on_wire(0)) return;
  world().at(std::max(last_arrival_, now() + kLatency), nullptr, [this] { peer_->close(); });
}

void Socket::wake() {
  world().at(now(), &process_, [this] { readable_.notify(); });
}

}  // namespace gangway::sim
