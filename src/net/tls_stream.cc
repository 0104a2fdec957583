#include "net/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>

namespace gangway::net {
namespace {

constexpr size_t kReadAhead = 64 * kKiB;
constexpr size_t kLongestTurn = 512 * kKiB;  // that one busy peer may keep the loop for

}  // namespace

TlsStream::TlsStream(asio::ip::tcp::socket socket, SSL_CTX* context, Side side)
    : socket_(std::move(socket)), session_(SSL_new(context)) {
  GANGWAY_CHECK(session_ != nullptr);
  boost::system::error_code gone;  // then the handshake fails
  std::ignore = socket_.non_blocking(true, gone);
  std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), gone);
  SSL_set_bio(session_, BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE),
              ciphertext_sink(this));
  SSL_set_read_ahead(session_, 1);
  SSL_set_default_read_buffer_len(session_, kReadAhead);
  side == Side::kClient ? SSL_set_connect_state(session_) : SSL_set_accept_state(session_);
}

TlsStream::~TlsStream() { SSL_free(session_); }

BIO* TlsStream::ciphertext_sink(TlsStream* stream) {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "ciphertext");
    BIO_meth_set_write(made, [](BIO* sink, const char* data, int size) {
      auto* self = static_cast<TlsStream*>(BIO_get_data(sink));
      self->ciphertext_.append(data, size);
      self->bytes_encrypted_ += size;
      return size;
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int what, long, void*) -> long { return what == BIO_CTRL_FLUSH; });
    return made;
  }();
  BIO* sink = BIO_new(method);
  BIO_set_data(sink, stream);
  BIO_set_init(sink, 1);
  return sink;
}

Task<> TlsStream::handshake() {
  for (;;) {
    ERR_clear_error();
    const int result = SSL_do_handshake(session_);
    if (result == 1) break;
    co_await recover_from(result);
  }
  co_await drain();
}

Task<> TlsStream::read(MutableBytes into) {
  if (bytes_read_ - last_yield_ > kLongestTurn) {
    last_yield_ = bytes_read_;
    co_await asio::post(loop(), asio::use_awaitable);
  }
  while (!into.empty()) {
    if (!socket_.is_open()) throw Error(Error::kUnknown, "the connection was closed");
    size_t count = 0;
    if (ERR_peek_error() != 0) ERR_clear_error();  // another connection's would pass for ours
    const int result = SSL_read_ex(session_, into.data(), into.size(), &count);
    if (result != 1) co_await recover_from(result);
    into = into.subspan(count);
    bytes_read_ += count;
  }
}

// Returns once the call that gave `result` is worth repeating.
Task<> TlsStream::recover_from(int result) {
  const int problem = SSL_get_error(session_, result);
  if (problem == SSL_ERROR_WANT_READ) {
    flush();
    co_return co_await wait_for(asio::socket_base::wait_read);
  }
  const bool refused = problem == SSL_ERROR_SSL &&
                       ERR_GET_REASON(ERR_peek_error()) != SSL_R_UNEXPECTED_EOF_WHILE_READING;
  const long verdict = SSL_get_verify_result(session_);
  std::string reason = tls_error();
  if (verdict != X509_V_OK) reason += fmt::format(": {}", X509_verify_cert_error_string(verdict));
  if (refused) flush();  // the alert tells the peer why
  throw Error(refused ? Error::kDenied : Error::kUnknown, "{}", reason);
}

Task<> TlsStream::wait_for(asio::socket_base::wait_type readiness) {
  boost::system::error_code failure;
  co_await socket_.async_wait(readiness, asio::redirect_error(asio::use_awaitable, failure));
  if (failure || !socket_.is_open()) throw Error(Error::kUnknown, "the connection was closed");
}

void TlsStream::reserve(size_t bytes) {
  ciphertext_.reserve(ciphertext_.size() + bytes + (bytes / kRecordSize + 2) * kRecordOverhead);
}

void TlsStream::write(Bytes bytes) {
  if (!plaintext_.empty()) {
    const size_t count = std::min(bytes.size(), kRecordSize - plaintext_.size());
    plaintext_ += as_text(bytes.first(count));
    bytes = bytes.subspan(count);
    if (plaintext_.size() < kRecordSize) return;
    encrypt(as_bytes(plaintext_));
  }
  const size_t whole = bytes.size() / kRecordSize * kRecordSize;
  encrypt(bytes.first(whole));
  plaintext_ = as_text(bytes.subspan(whole));
}

void TlsStream::encrypt(Bytes bytes) {
  size_t count = 0;
  if (!bytes.empty() && SSL_write_ex(session_, bytes.data(), bytes.size(), &count) != 1) {
    throw Error(Error::kUnknown, "{}", tls_error());
  }
}

bool TlsStream::flush() {
  encrypt(as_bytes(plaintext_));
  plaintext_.clear();
  while (ciphertext_sent_ < ciphertext_.size()) {
    boost::system::error_code failure;
    ciphertext_sent_ += socket_.send(asio::buffer(ciphertext_) + ciphertext_sent_, 0, failure);
    if (failure == asio::error::would_block) return false;
    if (failure) throw Error(Error::kUnknown, "{}", failure.message());
  }
  ciphertext_sent_ = 0;
  ciphertext_.clear();
  if (ciphertext_.capacity() > kRecordSize) ciphertext_.shrink_to_fit();
  return true;
}

Task<> TlsStream::drain() {
  while (!flush()) co_await wait_for(asio::socket_base::wait_write);
}

TcpInfo TlsStream::tcp_info() { return tcp_info_of(socket_.native_handle()); }

void TlsStream::reset_on_close() {
  boost::system::error_code already_closed;
  std::ignore = socket_.set_option(asio::socket_base::linger(true, 0), already_closed);
}

void TlsStream::close() {
  boost::system::error_code already_closed;
  std::ignore = socket_.close(already_closed);
}

}  // namespace gangway::net
