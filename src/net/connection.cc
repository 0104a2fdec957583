#include "net/connection.h"

#include <algorithm>

#include "net/router.h"
#include "net/tls_stream.h"

namespace gangway::net {
namespace {

constexpr uint32_t kPing = 0xffff'ffff;
constexpr uint32_t kPong = 0xffff'fffe;
constexpr size_t kMaxChunkBytes = kMiB;

// A peer with more calls open is hostile. One with more bytes waiting is made to wait.
constexpr size_t kMaxCalls = 2048;
constexpr size_t kMaxBytes = 64 * kMiB;

constexpr size_t kLoadOfMessage = 8 * kKiB;  // besides its bytes: a handler's frames and state
constexpr size_t kLoadBetweenChecks = 4 * kMiB;

// Grants that may sit in the kernel unacknowledged. After a stall they all go at once.
constexpr size_t kMaxGrantsInFlight = 12;
constexpr size_t kMaxBytesInGrant = 1000 * kKiB;
constexpr Duration kDeliveryCheck = 2ms;
constexpr Duration kOverdue = 100ms;  // half of TCP's shortest timeout
constexpr Duration kOverdueAgain = 900ms;

constexpr int kChecksPerTimeout = 8;
// Among many lanes on a crowded path, one may lose several packets in a row and then wait seconds
// for TCP's timer. So while the peer is heard on another, a lane gets this many times the timeout.
constexpr int kLaneTimeoutFactor = 5;

// On separate machines one connection carried 80 MB/s or more. It is widened well before that.
constexpr double kBusyBytesPerSecond = 50e6;
constexpr size_t kBytesInSample = 16 * kMiB;

// Converts between bytes of messages and bytes on the wire. It rounds so that the cap is never
// exceeded.
class WireCost {
 public:
  explicit WireCost(size_t segment_size)
      : factor_((1 + double{TlsStream::kRecordOverhead} / TlsStream::kRecordSize) *
                (1 + double{kPacketHeaders} / segment_size)) {}
  size_t of(size_t bytes) const { return static_cast<size_t>(bytes * factor_) + kFixed + 1; }
  size_t covered_by(size_t wire) const { return wire > kFixed ? (wire - kFixed) / factor_ : 0; }

 private:
  static constexpr size_t kFixed = sizeof(uint32_t) + TlsStream::kRecordOverhead + kPacketHeaders;
  double factor_;
};

}  // namespace

struct Connection::Pending {
  std::optional<proto::Envelope> reply;
  Buffer payload;
  CondVar answered;
};

Connection::Connection(std::unique_ptr<TlsStream> stream, const Router& router,
                       Duration failure_timeout)
    : stream_(std::move(stream)),
      router_(router),
      failure_timeout_(failure_timeout),
      peer_(peer_identity(stream_->session())) {}

Connection::~Connection() = default;

void Connection::start() {
  stream_->reset_on_close();
  choose_retransmission();
  run_until_closed(read_messages());
  run_until_closed(write_messages());
  run_until_closed(monitor_peer());
}

void Connection::pace_with(std::shared_ptr<Pacer> pacer) {
  GANGWAY_CHECK(!pacer_);
  pacer_ = std::move(pacer);
  choose_retransmission();
  is_open() ? run_until_closed(follow_delivery()) : pacer_->close();
  for (const ConnectionPtr& lane : lanes_) lane->pace_with(pacer_);
}

// One lost packet of a small message would take 200 ms of a pause. But a stream that carries pages
// under the cap keeps TCP's usual timeout, on which kOverdue relies.
void Connection::choose_retransmission() { stream_->retransmit_early(!pacer_ || !lanes_.empty()); }

bool Connection::add_lane(const ConnectionPtr& lane) {
  if (lane.get() == this || !is_open() || !first_.expired() || !lane->is_open() ||
      !lane->first_.expired() || !lane->lanes_.empty() || lane->is_paced()) {
    return false;
  }
  lanes_.push_back(lane);
  lane->first_ = weak_from_this();
  lane->stream_->limit_bytes_in_flight();
  choose_retransmission();
  if (pacer_) lane->pace_with(pacer_);
  return true;
}

Connection& Connection::bulk_lane() {
  const auto open_calls = [](const ConnectionPtr& lane) { return lane->pending_.size(); };
  return lanes_.empty() ? *this : **std::ranges::min_element(lanes_, {}, open_calls);
}

Duration Connection::queue_delay() const {
  Duration delay = outbox_.empty() ? Duration() : now() - outbox_.front().since;
  for (const ConnectionPtr& lane : lanes_) delay = std::max(delay, lane->queue_delay());
  return delay;
}

uint64_t Connection::wire_bytes() const {
  uint64_t bytes = wire_bytes_;
  for (const ConnectionPtr& lane : lanes_) bytes += lane->wire_bytes_;
  return bytes;
}

void Connection::note_traffic(size_t bytes) {
  if (const ConnectionPtr first = first_.lock()) return first->note_traffic(bytes);
  const uint64_t before = std::exchange(traffic_, traffic_ + bytes);
  if (before == 0) last_sample_ = now();
  if (before / kBytesInSample == traffic_ / kBytesInSample) return;
  const double seconds = to_seconds(now() - std::exchange(last_sample_, now()));
  const double busy = kBusyBytesPerSecond * std::max<size_t>(lanes_.size(), 1);
  if (on_busy && kBytesInSample > busy * seconds) on_busy(*this);
}

void Connection::run_until_closed(Task<> task) {
  spawn("connection", [](ConnectionPtr self, Task<> task) -> Task<> {
    if (const auto error = co_await try_await(std::move(task))) self->close(error->what());
  }(shared_from_this(), std::move(task)));
}

void Connection::close(std::string reason) {
  if (!is_open()) return;
  const ConnectionPtr self = shared_from_this();
  close_reason_ = std::move(reason);
  stream_->close();
  // The pacer settles the grants of all lanes at once, so none of them may send after that.
  for (const ConnectionPtr& lane : lanes_) lane->close(*close_reason_);
  if (const ConnectionPtr first = first_.lock()) first->close(*close_reason_);
  if (pacer_) pacer_->close();
  outbox_.clear();
  backlog_ = 0;
  for (auto& [id, pending] : pending_) pending->answered.notify();
  for (CondVar* signal : {&closed_, &expecting_, &room_, &outbox_filled_, &in_flight_changed_}) {
    signal->notify();
  }
  session.reset();
}

Task<std::string> Connection::watch() {
  const ConnectionPtr self = shared_from_this();
  ++watchers_;
  expecting_.notify();
  co_await closed_.until([&] { return !is_open(); });
  co_return *close_reason_;
}

// Counts checks rather than time, so that a daemon that was itself stopped does not take its peers
// for dead.
Task<> Connection::monitor_peer() {
  const auto expecting = [&] { return watchers_ > 0 || !pending_.empty() || !in_flight_.empty(); };
  const auto arrived_on_any = [&] {
    uint64_t bytes = 0;
    for (const ConnectionPtr& each : with_lanes()) bytes += each->stream_->bytes_arrived();
    return bytes;
  };
  for (int silent = 0, all_silent = 0; is_open();) {
    if (!expecting()) silent = all_silent = 0;
    co_await expecting_.until([&] { return expecting() || !is_open(); });
    const uint64_t heard = stream_->bytes_arrived();
    const uint64_t heard_on_any = arrived_on_any();
    co_await closed_.until([&] { return !is_open(); },
                           now() + failure_timeout_ / kChecksPerTimeout);
    const bool listening = answering_bytes_ <= kMaxBytes;
    silent = stream_->bytes_arrived() == heard && listening ? silent + 1 : 0;
    all_silent = arrived_on_any() == heard_on_any && listening ? all_silent + 1 : 0;
    if (all_silent >= kChecksPerTimeout)
      close("it was silent for " + format_duration(failure_timeout_));
    if (silent >= kLaneTimeoutFactor * kChecksPerTimeout) close("one of its lanes fell silent");
    if (all_silent == kChecksPerTimeout / 2 && on_peer_quiet) on_peer_quiet();
    if (silent < 2) continue;
    for (const ConnectionPtr& each : with_lanes()) each->write_signal(kPing);
  }
}

std::vector<ConnectionPtr> Connection::with_lanes() {
  if (const ConnectionPtr first = first_.lock()) return first->with_lanes();
  std::vector<ConnectionPtr> all = lanes_;
  all.push_back(shared_from_this());
  return all;
}

// ---- Calls

Task<Buffer> Connection::exchange(const google::protobuf::MessageLite& request, Buffer payload,
                                  google::protobuf::MessageLite& reply, Duration timeout) {
  const ConnectionPtr self = shared_from_this();
  proto::Envelope envelope;
  envelope.set_call(++last_call_);
  envelope.set_method(Router::method_of(request));
  envelope.set_body(request.SerializeAsString());
  send(envelope, std::move(payload));

  Pending pending;
  pending_[envelope.call()] = &pending;
  expecting_.notify();
  co_await pending.answered.until([&] { return pending.reply || !is_open(); }, now() + timeout);
  pending_.erase(envelope.call());

  if (!pending.reply) {
    throw Error(Error::kUnknown, "no answer from {} to {}: {}", peer_.name, envelope.method(),
                close_reason_.value_or("waited " + format_duration(timeout)));
  }
  if (const uint32_t kind = pending.reply->error_kind(); kind != 0) {
    throw Error(kind <= Error::kUnknown ? static_cast<Error::Kind>(kind) : Error::kFailed,
                "{}: {:.1000}", peer_.name, pending.reply->error());
  }
  if (!parse_from_peer(pending.reply->body(), reply)) {
    throw Error(Error::kUnknown, "{} sent a malformed reply to {}", peer_.name, envelope.method());
  }
  co_return std::move(pending.payload);
}

void Connection::abandon_calls(const std::string& reason) {
  for (const ConnectionPtr& lane : lanes_) lane->abandon_calls(reason);
  for (auto& [id, pending] : pending_) {
    if (pending->reply) continue;
    pending->reply.emplace().set_error_kind(Error::kUnknown);
    pending->reply->set_error(reason);
    pending->answered.notify();
  }
}

void Connection::tell(const google::protobuf::MessageLite& request, Buffer payload) {
  proto::Envelope envelope;
  envelope.set_method(Router::method_of(request));
  envelope.set_body(request.SerializeAsString());
  send(envelope, std::move(payload));
}

Task<> Connection::answer(proto::Envelope request, Buffer payload) {
  const size_t size = request.body().size() + payload.size();
  const ConnectionPtr first = first_.lock();
  Call call{.connection = first ? first : shared_from_this(), .payload = std::move(payload)};
  proto::Envelope reply;
  reply.set_call(request.call());
  const auto handle = [&]() -> Task<> {
    reply.set_body(
        co_await router_.dispatch(request.method(), std::move(*request.mutable_body()), call));
  };
  if (const auto error = is_open() ? co_await try_await(handle()) : std::nullopt) {
    reply.set_error_kind(error->kind());
    reply.set_error(error->what());
    call.reply_payload = {};
  }
  note_load(reply.body().size() + call.reply_payload.size());
  if (request.call() != 0) send(reply, std::move(call.reply_payload));
  if (!is_open()) call.connection->session.reset();  // the handler may have set it since
  --answering_;
  answering_bytes_ -= size;
  room_.notify();
}

void Connection::note_load(size_t bytes) {
  bytes += kLoadOfMessage;
  if (bytes < load_to_next_check_) {
    load_to_next_check_ -= bytes;
  } else if (on_load && is_open()) {
    load_to_next_check_ = kLoadBetweenChecks;
    on_load(*this);
  }
}

// ---- Receiving

Task<> Connection::read_messages() {
  for (;;) {
    co_await room_.until([&] { return answering_bytes_ <= kMaxBytes || !is_open(); });
    std::array<uint32_t, 2> sizes{};
    co_await read_stream(bytes_of(sizes));
    if (uint64_t{sizes[0]} + sizes[1] > kMaxMessageBytes) {
      throw Error(Error::kInvalid, "it sent a message of over {} bytes", kMaxMessageBytes);
    }
    reading_bytes_ = sizes[0] + sizes[1];
    note_load(reading_bytes_);
    note_traffic(reading_bytes_);
    const Buffer head(sizes[0]);
    Buffer payload(sizes[1]);
    co_await read_stream(head.span());
    co_await read_stream(payload.span());
    reading_bytes_ = 0;
    proto::Envelope envelope;
    if (!parse_from_peer(as_text(head.span()), envelope)) {
      throw Error(Error::kInvalid, "it sent a malformed message");
    }

    if (!envelope.method().empty()) {
      if (++answering_ > kMaxCalls) throw Error(Error::kInvalid, "it made too many calls at once");
      answering_bytes_ += envelope.body().size() + payload.size();
      run_until_closed(answer(std::move(envelope), std::move(payload)));
    } else if (const auto pending = pending_.find(envelope.call()); pending != pending_.end()) {
      pending->second->reply = std::move(envelope);
      pending->second->payload = std::move(payload);
      pending->second->answered.notify();
    }
  }
}

Task<> Connection::read_stream(MutableBytes into) {
  while (!into.empty()) {
    while (chunk_left_ == 0) {
      uint32_t length = 0;
      co_await stream_->read(bytes_of(length));
      if (length == kPing) write_signal(kPong);
      if (length != kPing && length != kPong) chunk_left_ = length;
    }
    const size_t count = std::min<size_t>(into.size(), chunk_left_);
    co_await stream_->read(into.first(count));
    into = into.subspan(count);
    chunk_left_ -= count;
  }
}

// ---- Sending

void Connection::send(const proto::Envelope& envelope, Buffer payload) {
  if (backlog_ > 2 * kMaxBytes) close("it does not read what is sent to it");
  if (!is_open()) return;
  const std::array<uint32_t, 2> sizes{static_cast<uint32_t>(envelope.ByteSizeLong()),
                                      static_cast<uint32_t>(payload.size())};
  Buffer head(sizeof sizes + sizes[0]);
  store_at(head.data(), sizes);
  envelope.SerializeWithCachedSizesToArray(head.data() + sizeof sizes);
  backlog_ += head.size() + payload.size();
  const Time since = now();
  outbox_.push_back({std::move(head), since});
  if (!payload.empty()) outbox_.push_back({std::move(payload), since});
  outbox_filled_.notify();
  note_traffic(sizes[0] + sizes[1]);
}

Task<> Connection::write_messages() {
  while (is_open()) {
    if (backlog_ == 0) {
      co_await outbox_filled_.wait();
    } else if (!pacer_) {
      co_await stream_->send(take_chunk(std::min(backlog_, kMaxChunkBytes)));
      if (backlog_ > 0) co_await sleep(0s);  // lets the other connections have their turn
    } else if (in_flight_.size() >= kMaxGrantsInFlight) {
      co_await in_flight_changed_.wait();
    } else {
      co_await write_granted();
    }
  }
}

Task<> Connection::write_granted() {
  const WireCost cost(stream_->tcp_info().segment_size);
  // A grant counts against the cap until it has been delivered, so it should not wait for TCP.
  const size_t granted = co_await pacer_->acquire(cost.of(std::min(backlog_, kMaxBytesInGrant)));
  wire_bytes_ += granted;
  for (size_t left = std::min(backlog_, cost.covered_by(granted)); left > 0 && is_open();) {
    const size_t size = std::min(left, kMaxChunkBytes - sizeof(uint32_t));
    co_await stream_->send(take_chunk(size));
    left -= size;
  }
  if (in_flight_.empty()) overdue_at_ = now() + kOverdue;
  expecting_.notify();  // or a dead peer would hold its grants until TCP gives up
  in_flight_.push_back({stream_->bytes_encrypted(), granted});
  note_delivery();
  in_flight_changed_.notify();
}

std::vector<Buffer> Connection::take_chunk(size_t size) {
  uint32_t length = size;
  std::vector<Buffer> pieces{Buffer::copy_of(bytes_of(length))};
  backlog_ -= size;
  while (size > 0) {
    Buffer& next = outbox_.front().bytes;
    const size_t count = std::min(size, next.size());
    pieces.push_back(next.slice(0, count));
    size -= count;
    next = next.slice(count, next.size() - count);
    if (next.empty()) outbox_.pop_front();
  }
  return pieces;
}

void Connection::write_signal(uint32_t signal) {
  if (!is_open() || stream_->congested()) return;
  stream_->write(bytes_of(signal));
  stream_->flush();
}

void Connection::send_heartbeat() { write_signal(kPong); }

Task<> Connection::follow_delivery() {
  while (is_open()) {
    if (in_flight_.empty()) {
      co_await in_flight_changed_.wait();
    } else {
      co_await sleep(kDeliveryCheck);
      if (is_open()) note_delivery();
    }
  }
}

void Connection::note_delivery() {
  const TcpInfo kernel = stream_->tcp_info();
  size_t delivered = 0;
  for (; !in_flight_.empty() && in_flight_.front().end <= kernel.acknowledged;
       in_flight_.pop_front()) {
    delivered += in_flight_.front().granted;
  }
  size_t extra = kernel.wire_bytes > wire_bytes_ ? kernel.wire_bytes - wire_bytes_ : 0;
  wire_bytes_ += extra;
  // TCP is about to retransmit the overdue bytes. They are charged now, because afterwards it would
  // be too late.
  if (std::exchange(acknowledged_, kernel.acknowledged) != kernel.acknowledged ||
      in_flight_.empty()) {
    overdue_at_ = now() + kOverdue;
  } else if (now() >= overdue_at_) {
    overdue_at_ = now() + kOverdueAgain;
    for (const InFlight& grant : in_flight_) extra += grant.granted;
  }
  if (delivered + extra == 0) return;
  pacer_->delivered(delivered, extra, kernel.wire_bytes_received - wire_bytes_received_);
  wire_bytes_received_ = kernel.wire_bytes_received;
  in_flight_changed_.notify();
}

}  // namespace gangway::net
