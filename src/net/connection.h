#pragma once

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/message_lite.h>

#include <map>
#include <typeindex>

#include "net/identity.h"
#include "net/message_reader.h"

namespace gangway::net {

class Router;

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
  void send_heartbeat() { writer_.signal(kPong); }  // answers a ping that it may not have read yet
  // For a peer whose bulk data may have to wait for TCP's timer on a crowded link. While its kernel
  // acknowledges our pings, it may be silent for as long as a lane may.
  void expect_congestion() { expects_congestion_ = true; }
  // The same, for much longer: TCP's timer doubles with each loss. It is for as long as somebody
  // else would tell of a peer whose daemon has frozen, which looks the same from here.
  void set_patient(bool is_patient) { is_patient_ = is_patient; }
  // Keeps it open for kOutwaitedTimeouts while the peer is silent, and when a grant expires. Its
  // unsent bytes are held back meanwhile, and need no grants.
  void outwait_silence(bool outwaits) { outwaits_silence_ = outwaits; }
  // For the last failure timeout, nothing has come from the peer's daemon. It is *silent* if that
  // would have closed a connection that does not outwait it.
  bool is_unheard() const { return is_unheard_; }
  bool is_silent() const { return is_silent_; }
  Time last_silent_at() const { return last_silent_at_; }
  bool is_open() const { return !close_reason_; }
  // Waits for the close and returns its reason. Meanwhile the peer must answer pings.
  Task<std::string> watch();

  const Identity& peer() const { return peer_; }
  void pace_with(const std::shared_ptr<Pacer>& pacer);  // once
  bool is_paced() const { return writer_.pacer() != nullptr; }
  double idle_share_of_cap() const { return is_paced() ? writer_.pacer()->idle_share() : 1; }
  size_t backlog() const { return writer_.backlog(); }  // bytes waiting to be sent
  TcpInfo tcp_info() const;                             // while it is open
  // These five include the lanes.
  size_t whole_backlog() const;
  Duration queue_delay() const;     // for how long the oldest unsent message has waited
  uint64_t wire_bytes() const;      // sent, if it is paced
  bool has_unacknowledged() const;  // bytes that TCP is still trying to deliver, if it is paced
  uint64_t traffic() const { return traffic_; }  // bytes of messages, both ways

  // Called at the peer's first message, and then each time that its messages and our replies may
  // have taken a few more megabytes. It may close the connection.
  std::function<void(Connection&)> on_load;
  // Called when the peer has left a ping unanswered, well before the timeout.
  std::function<void()> on_peer_quiet;
  // Called when is_silent() has changed.
  std::function<void()> on_silence;
  // Called now and then while it carries more than its lanes should.
  std::function<void(Connection&)> on_busy;
  size_t held_bytes() const { return reader_.held_bytes() + answering_bytes_ + backlog(); }

  // What handlers remember about it: one value of each type, made when it is first asked for. All
  // are destroyed when it closes, so keep no reference across a co_await.
  template <typename T>
  T& state() {
    std::shared_ptr<void>& value = states_[typeid(T)];
    if (!value) value = std::make_shared<T>();
    return *static_cast<T*>(value.get());
  }
  bool has_state() const { return !states_.empty(); }

 private:
  struct OpenCall;

  Task<Buffer> exchange(const google::protobuf::MessageLite& request, Buffer payload,
                        google::protobuf::MessageLite& reply, Duration timeout);
  void send(Message message);
  bool is_listening() const;
  void choose_retransmission();
  Task<> read_messages();
  Task<> answer(proto::Envelope request, Buffer payload);
  void note_load(size_t bytes);
  void note_traffic(size_t bytes);
  Task<> monitor_peer();
  void set_silent(bool is_silent);
  Task<> keep_within_grants();
  std::vector<std::shared_ptr<Connection>> with_lanes();  // the first connection and its lanes
  void run_until_closed(Task<> task);

  const std::unique_ptr<TlsStream> stream_;
  const Router& router_;
  const Duration failure_timeout_;
  const Identity peer_;
  std::optional<std::string> close_reason_;
  CondVar closed_;
  bool expects_congestion_ = false;
  bool is_patient_ = false;
  bool outwaits_silence_ = false;
  bool is_unheard_ = false;
  bool is_silent_ = false;
  Time last_silent_at_{};

  std::vector<std::shared_ptr<Connection>> lanes_;
  std::weak_ptr<Connection> first_;  // if this is a lane
  uint64_t traffic_ = 0;
  Time last_sample_{};

  uint64_t last_call_ = 0;
  absl::flat_hash_map<uint64_t, OpenCall*> open_calls_;
  size_t watchers_ = 0;
  CondVar expecting_;  // notified when the peer comes to owe something

  size_t answering_ = 0;
  size_t answering_bytes_ = 0;
  size_t load_to_next_check_ = 0;
  CondVar room_;
  std::map<std::type_index, std::shared_ptr<void>> states_;

  MessageWriter writer_{*stream_, expecting_};
  MessageReader reader_{*stream_, writer_};
};

using ConnectionPtr = std::shared_ptr<Connection>;

}  // namespace gangway::net
