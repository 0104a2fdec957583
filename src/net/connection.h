#pragma once

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/message_lite.h>

#include <any>
#include <deque>
#include <memory>

#include "base/async.h"
#include "base/bytes.h"
#include "net/identity.h"
#include "proto/net.pb.h"

namespace gangway::net {

class Router;
class TlsStream;

// Limits a connection's sending to what the uplinks on its path allow.
class Pacer {
 public:
  virtual ~Pacer() = default;
  // Waits for permission to put bytes on the wire, headers included. Returns how many: at least
  // one, and at most `wanted`. If it throws, the connection closes.
  virtual Task<size_t> acquire(size_t wanted) = 0;
  // Reports that the peer has acknowledged `bytes` more of the acquired bytes. `extra` bytes were
  // sent without permission, as retransmissions. `returned` bytes came from the peer.
  virtual void delivered(size_t bytes, size_t extra, size_t returned) = 0;
  // Nothing more will be sent. Ends any acquire().
  virtual void close() = 0;
  // The share of the cap that nobody was using at the last acquire().
  virtual double idle_share() const { return 1; }
};

// A reply with the bulk bytes that came beside it.
template <typename Body>
struct WithPayload {
  Body body;
  Buffer payload;
};

// An authenticated connection on which either end may call the other, many calls at a time. Calls
// are handed to their handlers in the order in which they were made. Loop only.
//
// If a peer owes a reply and stops answering pings, the connection closes after
// Network::failure_timeout(). So a call needs its own timeout only for a peer that is alive but
// stuck.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  static constexpr size_t kMaxMessageBytes = 32 * kMiB;
  static constexpr Duration kDefaultTimeout = 60s;

  Connection(std::unique_ptr<TlsStream> stream, const Router& router, Duration failure_timeout);
  ~Connection();
  void start();  // once; it then keeps itself alive until it is closed

  // Throws what the peer's handler threw, or Error::kUnknown if no reply came.
  template <typename Reply>
  Task<Reply> call(const google::protobuf::MessageLite& request,
                   Duration timeout = kDefaultTimeout) {
    Reply reply;
    co_await exchange(request, Buffer(), reply, timeout);
    co_return reply;
  }
  template <typename Reply>
  Task<WithPayload<Reply>> call_with(const google::protobuf::MessageLite& request, Buffer payload,
                                     Duration timeout = kDefaultTimeout) {
    WithPayload<Reply> reply;
    reply.payload = co_await exchange(request, std::move(payload), reply.body, timeout);
    co_return reply;
  }
  // A call whose reply is neither sent nor awaited.
  void tell(const google::protobuf::MessageLite& request, Buffer payload = {});

  // The connection for a call that carries pages either way, and may overtake other calls or be
  // overtaken: the lane with the fewest calls open, or this one if it has no lanes.
  Connection& bulk_lane();
  // For net::Lanes. Returns false unless both are open, and neither is a lane or `lane` has any.
  bool add_lane(const std::shared_ptr<Connection>& lane);
  size_t lane_count() const { return lanes_.size(); }

  // Fails every call, and discards whatever the kernel has not sent yet.
  void close(std::string reason);
  // Fails the open calls, those of its lanes too, with Error::kUnknown. Their replies are ignored.
  void abandon_calls(const std::string& reason);
  void send_heartbeat();  // answers a ping that it may not have read yet
  bool is_open() const { return !close_reason_; }
  // Waits for the close and returns its reason. Meanwhile the peer must answer pings.
  Task<std::string> watch();

  const Identity& peer() const { return peer_; }
  void pace_with(std::shared_ptr<Pacer> pacer);  // once
  bool is_paced() const { return pacer_ != nullptr; }
  double idle_share_of_cap() const { return is_paced() ? pacer_->idle_share() : 1; }
  size_t backlog() const { return backlog_; }  // bytes waiting to be sent
  // These three include the lanes.
  Duration queue_delay() const;  // for how long the oldest unsent message has waited
  uint64_t wire_bytes() const;   // sent, if it is paced
  uint64_t traffic() const { return traffic_; }  // bytes of messages, both ways

  // Called at the peer's first message, and then each time that its messages and our replies may
  // have taken a few more megabytes. It may close the connection.
  std::function<void(Connection&)> on_load;
  // Called when the peer has been silent for half of the timeout.
  std::function<void()> on_peer_quiet;
  // Called now and then while it carries more than its lanes should.
  std::function<void(Connection&)> on_busy;
  size_t held_bytes() const { return reading_bytes_ + answering_bytes_ + backlog_; }

  std::any session;  // for handlers: what they know of this connection; cleared when it closes

 private:
  struct Pending;

  Task<Buffer> exchange(const google::protobuf::MessageLite& request, Buffer payload,
                        google::protobuf::MessageLite& reply, Duration timeout);
  void send(const proto::Envelope& envelope, Buffer payload);
  Task<> write_messages();
  Task<> write_granted();
  std::vector<Buffer> take_chunk(size_t size);
  void write_signal(uint32_t signal);
  Task<> follow_delivery();
  void note_delivery();
  void choose_retransmission();
  Task<> read_messages();
  Task<> read_stream(MutableBytes into);
  Task<> answer(proto::Envelope request, Buffer payload);
  void note_load(size_t bytes);
  void note_traffic(size_t bytes);
  Task<> monitor_peer();
  std::vector<std::shared_ptr<Connection>> with_lanes();  // the first connection and its lanes
  void run_until_closed(Task<> task);

  const std::unique_ptr<TlsStream> stream_;
  const Router& router_;
  const Duration failure_timeout_;
  const Identity peer_;
  std::optional<std::string> close_reason_;
  CondVar closed_;

  std::vector<std::shared_ptr<Connection>> lanes_;
  std::weak_ptr<Connection> first_;  // if this is a lane
  uint64_t traffic_ = 0;
  Time last_sample_{};

  uint64_t last_call_ = 0;
  absl::flat_hash_map<uint64_t, Pending*> pending_;
  size_t watchers_ = 0;
  CondVar expecting_;
  size_t answering_ = 0;
  size_t answering_bytes_ = 0;
  size_t reading_bytes_ = 0;
  size_t load_to_next_check_ = 0;
  CondVar room_;
  uint32_t chunk_left_ = 0;

  struct Unsent {
    Buffer bytes;
    Time since;
  };
  std::deque<Unsent> outbox_;
  size_t backlog_ = 0;
  CondVar outbox_filled_;
  std::shared_ptr<Pacer> pacer_;
  struct InFlight {
    uint64_t end;    // in the TCP stream
    size_t granted;  // by the pacer
  };
  std::deque<InFlight> in_flight_;
  uint64_t acknowledged_ = 0;
  Time overdue_at_{};  // unless more is acknowledged by then
  CondVar in_flight_changed_;
  uint64_t wire_bytes_ = 0;
  uint64_t wire_bytes_received_ = 0;
};

using ConnectionPtr = std::shared_ptr<Connection>;

}  // namespace gangway::net
