#pragma once

#include "net/message_format.h"
#include "net/pacer.h"

namespace gangway::net {

class TlsStream;

// Queues the messages of one stream, and sends them as fast as its pacer allows. Loop only.
class MessageWriter {
 public:
  // `expecting` is notified whenever the peer comes to owe the acknowledgement of a grant.
  MessageWriter(TlsStream& stream, CondVar& expecting) : stream_(stream), expecting_(expecting) {}

  size_t add(Message message);  // returns its size
  void signal(Signal signal);   // at once, or not at all if the stream is congested
  void pace_with(std::shared_ptr<Pacer> pacer) { pacer_ = std::move(pacer); }
  void close();  // closes the pacer too

  // Holds back the bytes that the kernel has yet to deliver, and returns their grants. They go on
  // once the peer is not silent, and they have been granted again. Only if it is paced.
  void hold_back();
  void set_peer_silent(bool is_silent);

  // These run until it is closed. All but the first are needed once it is paced.
  Task<> run();
  Task<> follow_delivery();
  Task<> pay_for_held_bytes();
  Task<> renew_grants(Duration lifetime);  // the same, but it also returns when a grant has expired

  const std::shared_ptr<Pacer>& pacer() const { return pacer_; }
  const GrantsInFlight& grants() const { return grants_; }
  size_t backlog() const { return backlog_; }  // bytes waiting to be sent
  Duration queue_delay() const {
    return queue_.empty() ? Duration() : now() - queue_.front().since;
  }

 private:
  struct Unsent {
    Buffer bytes;
    Time since;
  };

  Task<> write_granted();
  std::vector<Buffer> take_chunk(size_t size);

  TlsStream& stream_;
  CondVar& expecting_;
  bool closed_ = false;
  bool is_peer_silent_ = false;
  bool is_held_back_ = false;
  std::deque<Unsent> queue_;
  size_t backlog_ = 0;
  CondVar queued_;
  std::shared_ptr<Pacer> pacer_;
  GrantsInFlight grants_;
  CondVar grants_changed_;
};

}  // namespace gangway::net
