#pragma once

#include "base/workers.h"
#include "net/tls_socket.h"

namespace gangway::net {

// A TlsSocket as the loop uses it. One reader and one sender at a time; loop only.
//
// For a large read or write, the socket goes to a Worker. Otherwise encryption and the kernel's
// copying would use up the loop. It comes back when only small messages follow, since each of those
// would wake two threads (journal/wide-racks.md).
class TlsStream {
 public:
  using Side = TlsSocket::Side;

  TlsStream(asio::ip::tcp::socket socket, SSL_CTX* context, Side side)
      : socket_(std::make_shared<TlsSocket>(std::move(socket), context, side)) {}
  TlsStream(const TlsStream&) = delete;
  ~TlsStream() { close(); }

  // Only for the calls that it allows the loop.
  TlsSocket& socket() const { return *socket_; }

  Task<> handshake();
  Task<> read(MutableBytes into);  // fills it
  // Calls `step` on the socket's thread whenever there are bytes to read, until it returns true. It
  // must have read all that there is before it returns false.
  Task<> read_until(std::function<bool(TlsSocket&)> step);
  Task<> send(std::vector<Buffer> pieces);  // returns once the kernel has them
  void send_if_idle(Bytes few);             // without waiting, or else not at all
  void close();

  void expect(size_t bytes);  // in one message, which may be worth a worker
  void take_back_if_quiet();  // for the reader, between two messages
  bool has_worker() const { return worker_ != nullptr; }  // a step may ask too

 private:
  Task<> repeat(std::function<bool()> step, TlsSocket::Readiness readiness, bool is_short = false);

  const std::shared_ptr<TlsSocket> socket_;
  Worker* worker_ = nullptr;        // while that has the socket
  Worker* usual_worker_ = nullptr;  // always the same, so that lanes stay spread over the workers
  Time last_large_{};
  // The jobs of send_if_idle() that the worker has yet to run.
  const std::shared_ptr<std::atomic<int>> posted_ = std::make_shared<std::atomic<int>>();
  uint64_t read_before_turn_ = 0;
  bool is_sending_ = false;
  bool closed_ = false;
};

}  // namespace gangway::net
