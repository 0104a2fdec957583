#pragma once

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <mutex>

#include "base/async.h"
#include "base/bytes.h"
#include "base/workers.h"
#include "net/identity.h"
#include "net/tcp_info.h"

namespace gangway::net {

// TLS over a socket, in steps that never block. Unlike asio::ssl::stream it encrypts ahead of
// sending, so that many records go in one system call and their size on the wire is known. Failures
// are Error::kUnknown, or Error::kDenied for a certificate.
//
// It belongs to the thread of one event loop, at first the daemon's. TlsStream decides which. The
// daemon's loop may borrow it from a worker that is not using it, since waking that worker costs
// more than a small message does.
class TlsSocket : public std::enable_shared_from_this<TlsSocket> {
 public:
  enum class Side { kClient, kServer };
  using Readiness = asio::socket_base::wait_type;
  static constexpr size_t kRecordSize = 16384;
  static constexpr size_t kRecordOverhead = 22;
  static constexpr size_t kLimitedBytesInFlight = 1280 * kKiB;  // a frame of pages fits

  TlsSocket(asio::ip::tcp::socket socket, SSL_CTX* context, Side side);
  ~TlsSocket();
  const SSL* session() const { return session_; }

  // For the thread that it belongs to.
  bool try_handshake();  // whether it is done
  // Returns how many bytes there were. If there were none, the next wait is for most of `into`.
  size_t read_some(MutableBytes into);
  void write(Bytes bytes);  // only gathers them
  bool send_records();      // those that are full; whether the kernel has taken them all
  bool flush();             // whether the kernel has taken all that was written
  // It may end early, and touches nothing afterwards, so move_to() may be called meanwhile.
  Task<> wait_for(Readiness readiness);
  void move_to(asio::io_context& context);
  void close();

  // For the daemon's loop, once it belongs to that worker. Calls `step` until it returns true, and
  // waits for that readiness between the calls. A short step is first tried on the loop. One that
  // reads must have nothing to do while no bytes come.
  Task<> repeat_on(Worker& worker, const std::function<bool()>& step, Readiness readiness,
                   bool is_short);
  void post_to(Worker& worker, std::function<void()> job);  // which has the socket to itself

  // For the daemon's loop, whichever thread it belongs to.
  bool has_unsent() const { return has_unsent_; }
  uint64_t bytes_encrypted() const { return bytes_encrypted_; }
  uint64_t bytes_read() const { return bytes_read_; }
  uint64_t bytes_arrived();  // it changes whenever the peer is heard
  TcpInfo tcp_info();
  // For a socket that runs beside several others: keeps it from filling the network's queues.
  void limit_bytes_in_flight();
  // Has TCP send a lost packet again after about 50 ms, or after its usual 200. Since Linux 6.15.
  void retransmit_early(bool early);
  // Has TCP try again every second, and never give up. Otherwise its timer doubles with each loss,
  // and finds a peer back only after as long again. Since Linux 6.15.
  void retransmit_steadily(bool steadily);
  // Has the kernel send only kHeldSegmentsPerSecond, or again as much as it can.
  void hold_back(bool is_held);
  // Makes a close discard what the kernel has not sent yet, even if this process is killed.
  void reset_on_close();
  // Discards that at once. Its own thread must then close it.
  void reset();

 private:
  struct Repetition;

  static BIO* ciphertext_of(TlsSocket* socket);
  bool has_unread() const;         // that the kernel has handed over
  int receive(MutableBytes into);  // as recv()
  void wake_at(size_t bytes);
  void encrypt(Bytes bytes);
  void throw_unless_waiting(int result);

  std::mutex mutex_;  // for the next members, once it belongs to a worker
  asio::ip::tcp::socket socket_;
  SSL* const session_;
  std::string plaintext_;  // less than a record
  std::string ciphertext_;
  size_t ciphertext_sent_ = 0;
  Buffer received_;  // ciphertext that OpenSSL has not asked for yet
  std::optional<Error> read_failure_;
  int low_water_ = 1;

  std::atomic<int> descriptor_ = -1;  // until it is reset or closed
  std::atomic<bool> has_unsent_ = false;
  std::atomic<uint64_t> bytes_encrypted_ = 0;
  std::atomic<uint64_t> bytes_read_ = 0;
};

// Counts the bytes of all this process's sockets.
uint64_t bytes_sent_and_received();

}  // namespace gangway::net
