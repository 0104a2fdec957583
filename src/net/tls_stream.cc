#include "net/tls_stream.h"

#include <boost/asio/post.hpp>

namespace gangway::net {
namespace {

// Ciphertext goes to the kernel in slices of this size, while it is still in the core's cache.
constexpr size_t kSlice = 256 * kKiB;
constexpr size_t kMaxShortSend = 48 * kKiB;  // a large offer fits
constexpr size_t kMaxTurn = 512 * kKiB;      // that one busy peer may keep the loop for
// Frames at 100 MB/s and more follow each other sooner. For slower ones a change of thread is
// cheap.
constexpr Duration kQuietAfter = 10ms;

}  // namespace

void TlsStream::expect(size_t bytes) {
  if (closed_ || (usual_worker_ != nullptr && bytes <= kMaxShortSend)) return;
  if (usual_worker_ == nullptr) usual_worker_ = Worker::for_transfer_of(bytes);
  if (usual_worker_ == nullptr) return;
  last_large_ = now();
  if (std::exchange(worker_, usual_worker_) == nullptr) socket_->move_to(worker_->context());
}

void TlsStream::take_back_if_quiet() {
  if (worker_ == nullptr || closed_ || is_sending_ || *posted_ > 0) return;
  if (now() < last_large_ + kQuietAfter) return;
  worker_ = nullptr;
  socket_->move_to(loop());
}

// Calls `step` on the socket's thread until it returns true. The other direction may take the
// socket to a worker meanwhile.
Task<> TlsStream::repeat(std::function<bool()> step, TlsSocket::Readiness readiness,
                         bool is_short) {
  while (worker_ == nullptr && !closed_) {
    if (step()) co_return;
    co_await socket_->wait_for(readiness);
  }
  if (!closed_) co_await socket_->repeat_on(*worker_, step, readiness, is_short);
  if (closed_) throw Error(Error::kUnknown, "the connection was closed");
}

Task<> TlsStream::handshake() {
  co_await repeat([&] { return socket_->try_handshake(); }, asio::socket_base::wait_read);
  co_await send({});
}

Task<> TlsStream::read(MutableBytes into) {
  if (into.empty()) co_return;
  co_await read_until([&](TlsSocket& socket) {
    while (!into.empty()) {
      const size_t count = socket.read_some(into);
      if (count == 0) return false;
      into = into.subspan(count);
    }
    return true;
  });
}

Task<> TlsStream::read_until(std::function<bool(TlsSocket&)> step) {
  if (worker_ == nullptr && socket_->bytes_read() - read_before_turn_ > kMaxTurn) {
    read_before_turn_ = socket_->bytes_read();
    co_await asio::post(loop(), asio::use_awaitable);
  }
  co_await repeat([&] { return step(*socket_); }, asio::socket_base::wait_read);
}

Task<> TlsStream::send(std::vector<Buffer> pieces) {
  size_t size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  expect(size);
  size_t next = 0;
  size_t done = 0;
  Bytes rest;
  const auto encrypt_and_send = [&] {
    while (done < size) {
      if (done % kSlice == 0 && !socket_->send_records()) return false;
      while (rest.empty()) rest = pieces[next++].span();
      const size_t count = std::min(rest.size(), kSlice - done % kSlice);
      socket_->write(rest.first(count));
      rest = rest.subspan(count);
      done += count;
    }
    return socket_->flush();
  };
  is_sending_ = true;  // a failure ends the stream, so it may stay then
  co_await repeat(encrypt_and_send, asio::socket_base::wait_write, size <= kMaxShortSend);
  is_sending_ = false;
}

void TlsStream::send_if_idle(Bytes few) {
  if (closed_ || is_sending_ || socket_->has_unsent()) return;
  const auto send = [socket = socket_, bytes = Buffer::copy_of(few)] {
    try {
      socket->write(bytes.span());
      socket->flush();
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the reader finds out too
    }
  };
  if (worker_ == nullptr) return send();
  ++*posted_;
  socket_->post_to(*worker_, [send, posted = posted_] {
    send();
    --*posted;
  });
}

// A pacer releases its grants as this returns, so the worker must send nothing after that.
void TlsStream::close() {
  if (std::exchange(closed_, true)) return;
  if (worker_ == nullptr) return socket_->close();
  socket_->reset();
  socket_->post_to(*worker_, [socket = socket_.get()] { socket->close(); });
}

}  // namespace gangway::net
