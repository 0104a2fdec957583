#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/async.h"
#include "base/bytes.h"
#include "net/identity.h"
#include "net/tcp_info.h"

namespace gangway::net {

// TLS over a socket. Unlike asio::ssl::stream it encrypts ahead of sending, so that many records
// go in one system call and their size on the wire is known. Failures are Error::kUnknown, or
// Error::kDenied for a certificate. One reader and one sender at a time; loop only.
//
// While the daemon's streams together carry much traffic, each stream offloads its large reads and
// writes to a pool thread. Otherwise encryption and the kernel's copying would use up the loop.
class TlsStream {
 public:
  enum class Side { kClient, kServer };
  static constexpr size_t kRecordSize = 16384;
  static constexpr size_t kRecordOverhead = 22;
  static constexpr size_t kLimitedBytesInFlight = 1280 * kKiB;  // a frame of pages fits

  TlsStream(asio::ip::tcp::socket socket, SSL_CTX* context, Side side);
  ~TlsStream();

  Task<> handshake();
  const SSL* session() const { return session_; }

  Task<> read(MutableBytes into);  // fills it
  uint64_t bytes_arrived();        // it grows whenever the peer is heard

  Task<> send(std::vector<Buffer> pieces);  // returns once the kernel has them
  // For a few bytes, and only if it is not congested.
  void write(Bytes bytes);  // only gathers them
  bool flush();             // whether the kernel has taken all that was written
  Task<> drain();           // waits until it has
  bool congested() const { return offloaded_ || !ciphertext_.empty(); }
  uint64_t bytes_encrypted() const { return bytes_encrypted_; }

  TcpInfo tcp_info();
  // For a stream that runs beside several others: keeps it from filling the network's queues.
  void limit_bytes_in_flight();
  // Has TCP send a lost packet again after about 50 ms, or after its usual 200. Since Linux 6.15.
  void retransmit_early(bool early);
  // Makes a close discard what the kernel has not sent yet, even if this process is killed.
  void reset_on_close();
  void close();

 private:
  static BIO* ciphertext_of(TlsStream* stream);
  int receive(MutableBytes into);  // as recv()
  size_t bytes_in_socket();
  size_t bytes_at_hand() const;  // that have left the socket
  bool is_worth_offloading(size_t bytes) const;
  Task<size_t> read_on_thread(MutableBytes into, bool& drained);
  Task<> wait_for_most_of(size_t bytes);
  void wake_at(size_t bytes);
  Task<> offload(std::function<void()> work);
  Task<> returned();
  void encrypt(Bytes bytes);
  bool send_ciphertext();  // whether the kernel has taken it all
  Task<> wait_for(asio::socket_base::wait_type readiness);
  Task<> recover_from(int result);

  asio::ip::tcp::socket socket_;
  SSL* const session_;
  std::string plaintext_;  // less than a record
  std::string ciphertext_;
  size_t ciphertext_sent_ = 0;
  Buffer received_;  // ciphertext that OpenSSL has not asked for yet
  uint64_t bytes_encrypted_ = 0;
  uint64_t bytes_read_ = 0;
  uint64_t last_yield_ = 0;

  bool offloaded_ = false;
  bool is_awaited_ = false;  // by the other direction
  bool closed_ = false;
  CondVar returned_;
  int low_water_ = 1;
};

// Counts the bytes of all this process's streams. Loop only.
uint64_t bytes_sent_and_received();

}  // namespace gangway::net
