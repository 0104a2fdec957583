#include "net/message_writer.h"

#include "net/tls_stream.h"

namespace gangway::net {
namespace {

// A frame of pages fits, even uncompressed. Otherwise its last bytes would cost a second grant.
constexpr size_t kFrameBytes = kMiB + 32 * kKiB;
// Where the cap has room, a large pull's reply takes one grant and one trip to its worker.
constexpr size_t kPullBytes = 4 * kFrameBytes;
// Grants that may sit in the kernel unacknowledged. After a stall they all go at once.
constexpr size_t kMaxGrantsInFlight = 12;
constexpr Duration kDeliveryCheck = 2ms;
constexpr Duration kRelaxedDeliveryCheck = 10ms;
constexpr Duration kRenewAfter = 500ms;
constexpr Duration kRenewAgain = 100ms;  // after a failure

// Converts between bytes of messages and bytes on the wire. It rounds so that the cap is never
// exceeded.
class WireCost {
 public:
  explicit WireCost(const TcpInfo& tcp)
      : factor_((1 + double{TlsSocket::kRecordOverhead} / TlsSocket::kRecordSize) *
                (1 + static_cast<double>(tcp.packet_headers) / tcp.segment_size)),
        fixed_(sizeof(uint32_t) + TlsSocket::kRecordOverhead + tcp.packet_headers) {}
  size_t of(size_t bytes) const { return static_cast<size_t>(bytes * factor_) + fixed_ + 1; }
  size_t covered_by(size_t wire) const { return wire > fixed_ ? (wire - fixed_) / factor_ : 0; }

 private:
  double factor_;
  size_t fixed_;
};

}  // namespace

size_t MessageWriter::add(Message message) {
  auto& [envelope, payload] = message;
  const MessageSizes sizes{static_cast<uint32_t>(envelope.ByteSizeLong()),
                           static_cast<uint32_t>(payload.size())};
  Buffer head(sizeof sizes + sizes[0]);
  store_at(head.data(), sizes);
  envelope.SerializeWithCachedSizesToArray(head.data() + sizeof sizes);
  backlog_ += head.size() + payload.size();
  const Time since = now();
  queue_.push_back({std::move(head), since});
  if (!payload.empty()) queue_.push_back({std::move(payload), since});
  queued_.notify();
  return sizes[0] + sizes[1];
}

Task<> MessageWriter::run() {
  while (!closed_) {
    if (backlog_ == 0) {
      co_await queued_.wait();
    } else if (!pacer_) {
      const bool has_worker = stream_.has_worker();
      co_await stream_.send(take_chunk(std::min(backlog_, has_worker ? kPullBytes : kFrameBytes)));
      if (backlog_ > 0 && !has_worker) co_await sleep(0s);  // the other connections' turn
    } else if (is_held_back_) {
      co_await grants_changed_.wait();
    } else if (grants_.count() >= kMaxGrantsInFlight) {
      co_await grants_changed_.wait(now() + kDeliveryCheck);
      if (!closed_) grants_.report(stream_.socket().tcp_info(), *pacer_);
    } else {
      co_await write_granted();
    }
  }
}

Task<> MessageWriter::write_granted() {
  const WireCost cost(stream_.socket().tcp_info());
  // A grant counts against the cap until it has been delivered, so it should not wait for TCP.
  const size_t most = pacer_->is_relaxed() ? kPullBytes : kFrameBytes;
  const size_t granted = co_await pacer_->acquire(cost.of(std::min(backlog_, most)));
  grants_.note_granted(granted);
  if (is_peer_silent_) hold_back();
  grants_changed_.notify();
  if (const size_t size = std::min(backlog_, cost.covered_by(granted)); size > 0 && !closed_)
    co_await stream_.send(take_chunk(size));
  expecting_.notify();  // or a dead peer would hold its grants until TCP gives up
  grants_.note_sent(stream_.socket().bytes_encrypted());
  grants_.report(stream_.socket().tcp_info(), *pacer_);
  grants_changed_.notify();
}

std::vector<Buffer> MessageWriter::take_chunk(size_t size) {
  uint32_t length = size;
  std::vector<Buffer> pieces{Buffer::copy_of(bytes_of(length))};
  backlog_ -= size;
  while (size > 0) {
    Buffer& next = queue_.front().bytes;
    const size_t count = std::min(size, next.size());
    pieces.push_back(next.slice(0, count));
    size -= count;
    next = next.slice(count, next.size() - count);
    if (next.empty()) queue_.pop_front();
  }
  return pieces;
}

void MessageWriter::signal(Signal signal) { stream_.send_if_idle(bytes_of(signal)); }

void MessageWriter::close() {
  closed_ = true;
  if (pacer_) pacer_->close();
  queue_.clear();
  backlog_ = 0;
  queued_.notify();
  grants_changed_.notify();
}

Task<> MessageWriter::follow_delivery() {
  while (!closed_) {
    if (grants_.count() == 0) {
      co_await grants_changed_.wait();
    } else {
      co_await sleep(pacer_->is_relaxed() ? kRelaxedDeliveryCheck : kDeliveryCheck);
      if (!closed_ && grants_.report(stream_.socket().tcp_info(), *pacer_))
        grants_changed_.notify();
    }
  }
}

void MessageWriter::hold_back() {
  if (closed_ || !pacer_) return;
  if (!std::exchange(is_held_back_, true)) stream_.socket().hold_back(true);
  grants_.give_back(*pacer_);
  grants_changed_.notify();
}

void MessageWriter::set_peer_silent(bool is_silent) {
  is_peer_silent_ = is_silent;
  is_silent ? hold_back() : grants_changed_.notify();
}

Task<> MessageWriter::pay_for_held_bytes() {
  while (!closed_) {
    if (!is_held_back_ || is_peer_silent_) {
      co_await grants_changed_.wait();
    } else if (grants_.ungranted_bytes() > 0) {
      const size_t granted = co_await pacer_->acquire(grants_.ungranted_bytes());
      grants_.note_granted_again(granted, *pacer_);
      is_peer_silent_ ? hold_back() : grants_changed_.notify();
    } else {
      is_held_back_ = false;
      stream_.socket().hold_back(false);
      grants_changed_.notify();
    }
  }
}

// Grants for bytes that are still held back are not renewed. If several streams each had a part of
// what they need, they could otherwise keep all that the uplink lets senders hold.
Task<> MessageWriter::renew_grants(Duration lifetime) {
  for (Time renewed{};;) {
    co_await grants_changed_.until([&] { return closed_ || grants_.granted_bytes() > 0; });
    if (closed_) co_return;
    const Time valid_from = std::max(renewed, grants_.oldest());
    const Time asked = now();
    if (asked < valid_from + kRenewAfter) {
      co_await sleep(valid_from + kRenewAfter - asked);
    } else if (asked >= valid_from + lifetime) {
      // If this daemon has been stopped, the kernel may have delivered them meanwhile.
      if (!grants_.report(stream_.socket().tcp_info(), *pacer_) || is_held_back_) co_return;
      grants_changed_.notify();
    } else if (is_held_back_ ||
               co_await try_await(pacer_->renew(grants_.granted_bytes(), valid_from + lifetime))) {
      co_await sleep(std::min(kRenewAgain, valid_from + lifetime - now()));
    } else {
      renewed = asked;
    }
  }
}

}  // namespace gangway::net
