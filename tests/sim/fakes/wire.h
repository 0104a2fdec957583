// TCP between machines: in order, late, stalled by loss or a partition, and reset.
#pragma once

#include <memory>

#include "net/tcp_info.h"
#include "sim/world.h"

namespace gangway::sim {

// One end of a connection, as its machine's kernel holds it. It is never destroyed.
class Socket {
 public:
  static std::pair<Socket*, Socket*> connect(Process& client, Process& server);
  // For a daemon that has died. If its machine still has power, the peers are told.
  static void close_all_of(const Process& process);

  void send(std::string bytes, size_t encrypted_size);
  size_t receive(MutableBytes into);  // what has arrived; throws once it is closed
  Task<> wait_for_bytes();
  void close();  // with a reset: what has not been sent never is
  void retransmit_steadily(bool steadily) { is_steady_ = steadily; }
  void hold_back(bool is_held) { is_held_ = is_held; }

  size_t bytes_unread() const { return inbox_.size(); }
  bool is_open() const { return open_; }
  const Machine& peer_machine() const { return peer_->process_.machine; }
  const net::TcpInfo& info() const { return info_; }

 private:
  struct Segment {
    std::string bytes;
    size_t encrypted_size;
  };

  explicit Socket(Process& process);
  void transmit();
  bool is_paced_out(size_t bytes);
  void retransmit_later();
  void arrive(const Segment& segment, uint64_t end);
  bool put_on_wire(size_t payload);
  void send_reset();
  void wake();

  Process& process_;
  Socket* peer_ = nullptr;
  bool open_ = true;
  net::TcpInfo info_;

  std::deque<Segment> unacknowledged_;
  size_t sent_ = 0;  // of those
  Time last_arrival_;
  int timeouts_ = 0;  // in a row
  bool timer_set_ = false;
  bool is_steady_ = false;
  bool is_held_ = false;
  Time paced_until_;

  std::string inbox_;
  uint64_t received_ = 0;
  CondVar readable_;
};

// Counts bytes on the uplinks between two machines. Returns whether they arrive.
bool cross(const Machine& from, const Machine& to, size_t bytes);

uint64_t bytes_out_of(const std::string& rack);  // since enforce_cap()

// Checks from now on that no second holds more than this on any uplink. 0 lifts the check.
void enforce_cap(uint64_t bits_per_second);

}  // namespace gangway::sim
