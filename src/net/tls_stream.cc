#include "net/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>

#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>

#include "base/pool.h"

namespace gangway::net {
namespace {

constexpr size_t kReadAhead = 7 * (TlsStream::kRecordSize + TlsStream::kRecordOverhead);
// Ciphertext goes to the kernel in slices of this size, while it is still in the core's cache.
constexpr size_t kSlice = 128 * kKiB;
constexpr size_t kMaxTurn = 512 * kKiB;  // that one busy peer may keep the loop for
constexpr size_t kMinBytesOffloaded = 64 * kKiB;
constexpr size_t kMaxLowWater = kMiB;

// Whether this process's streams carry so much that the loop should not do it all. Loop only.
class Traffic {
 public:
  void add(size_t bytes) { total_ += bytes; }
  uint64_t total() const { return total_; }
  bool is_heavy() {
    constexpr double kHeavyBytesPerSecond = 150e6;  // a sixth of a core
    if (const Duration period = now() - period_began_; period > 100ms) {
      heavy_ =
          total_ - std::exchange(total_before_, total_) > kHeavyBytesPerSecond * to_seconds(period);
      period_began_ += period;
    }
    return heavy_;
  }

 private:
  Time period_began_{};
  uint64_t total_ = 0;
  uint64_t total_before_ = 0;  // when the period began
  bool heavy_ = false;
};
Traffic traffic;

}  // namespace

uint64_t bytes_sent_and_received() { return traffic.total(); }

TlsStream::TlsStream(asio::ip::tcp::socket socket, SSL_CTX* context, Side side)
    : socket_(std::move(socket)), session_(SSL_new(context)) {
  GANGWAY_CHECK(session_ != nullptr);
  boost::system::error_code gone;  // then the handshake fails
  std::ignore = socket_.non_blocking(true, gone);
  std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), gone);
  BIO* const both_ways = ciphertext_of(this);
  SSL_set_bio(session_, both_ways, both_ways);
  side == Side::kClient ? SSL_set_connect_state(session_) : SSL_set_accept_state(session_);
}

TlsStream::~TlsStream() { SSL_free(session_); }

BIO* TlsStream::ciphertext_of(TlsStream* stream) {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "ciphertext");
    BIO_meth_set_write(made, [](BIO* sink, const char* data, int size) {
      auto* self = static_cast<TlsStream*>(BIO_get_data(sink));
      self->ciphertext_.append(data, size);
      self->bytes_encrypted_ += size;
      return size;
    });
    BIO_meth_set_read(made, [](BIO* source, char* data, int size) {
      auto* self = static_cast<TlsStream*>(BIO_get_data(source));
      const int count =
          self->receive({reinterpret_cast<uint8_t*>(data), static_cast<size_t>(size)});
      BIO_clear_retry_flags(source);
      if (count < 0 && errno == EAGAIN) BIO_set_retry_read(source);
      return count;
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

// OpenSSL can read ahead too, but would then move all the rest for each record.
int TlsStream::receive(MutableBytes into) {
  if (received_.empty()) {
    // A busy loop leaves all but the start of a frame to a thread.
    const Buffer room(offloaded_ || !traffic.is_heavy() ? kReadAhead
                                                        : kRecordSize + kRecordOverhead);
    const ssize_t count = ::recv(socket_.native_handle(), room.data(), room.size(), 0);
    if (count <= 0) return static_cast<int>(count);
    received_ = room.slice(0, count);
  }
  const size_t count = std::min(into.size(), received_.size());
  std::memcpy(into.data(), received_.data(), count);
  received_ =
      count < received_.size() ? received_.slice(count, received_.size() - count) : Buffer();
  return static_cast<int>(count);
}

size_t TlsStream::bytes_in_socket() {
  int waiting = 0;
  ioctl(socket_.native_handle(), FIONREAD, &waiting);
  return waiting;
}

size_t TlsStream::bytes_at_hand() const { return received_.size() + SSL_pending(session_); }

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
  if (bytes_read_ - last_yield_ > kMaxTurn) {
    last_yield_ = bytes_read_;
    co_await asio::post(loop(), asio::use_awaitable);
  }
  while (!into.empty()) {
    if (offloaded_) co_await returned();
    if (is_worth_offloading(into.size())) co_await wait_for_most_of(into.size());
    bool drained = false;
    size_t count = is_worth_offloading(into.size()) ? co_await read_on_thread(into, drained) : 0;
    if (closed_) throw Error(Error::kUnknown, "the connection was closed");
    if (count == 0 && !drained) {
      if (ERR_peek_error() != 0) ERR_clear_error();  // another connection's would pass for ours
      const int result = SSL_read_ex(session_, into.data(), into.size(), &count);
      drained = result != 1 && SSL_get_error(session_, result) == SSL_ERROR_WANT_READ;
      if (result != 1 && !drained) co_await recover_from(result);
    }
    into = into.subspan(count);
    bytes_read_ += count;
    traffic.add(count);
    if (drained) {
      if (!offloaded_) flush();  // reading may have made TLS want to write
      wake_at(into.size());
      co_await wait_for(asio::socket_base::wait_read);
    }
  }
}

// So that a thread is woken once for a frame, and not for each part of it.
Task<> TlsStream::wait_for_most_of(size_t bytes) {
  const size_t missing = bytes - std::min(bytes, bytes_at_hand());
  if (std::min(missing, kMaxLowWater) < bytes_in_socket() + kMinBytesOffloaded) co_return;
  wake_at(missing);
  co_await wait_for(asio::socket_base::wait_read);
  if (offloaded_) co_await returned();
}

// Any other failure than an empty socket will happen again on the loop, which reports it.
Task<size_t> TlsStream::read_on_thread(MutableBytes into, bool& drained) {
  size_t count = 0;
  co_await offload([&] {
    for (size_t more = 0; count < into.size(); count += more) {
      const int result = SSL_read_ex(session_, &into[count], into.size() - count, &more);
      if (result == 1) continue;
      drained = SSL_get_error(session_, result) == SSL_ERROR_WANT_READ;
      break;
    }
    ERR_clear_error();
  });
  co_return count;
}

// Has the kernel wake the reader once most of these bytes are there, rather than for each packet.
// Up to a record of them may be inside OpenSSL already.
void TlsStream::wake_at(size_t bytes) {
  const int low_water = bytes < kMinBytesOffloaded
                            ? 1
                            : static_cast<int>(std::min(bytes - 2 * kRecordSize, kMaxLowWater));
  if (std::exchange(low_water_, low_water) == low_water) return;
  setsockopt(socket_.native_handle(), SOL_SOCKET, SO_RCVLOWAT, &low_water, sizeof low_water);
}

uint64_t TlsStream::bytes_arrived() {
  return bytes_read_ + (low_water_ > 1 ? bytes_in_socket() : 0);
}

bool TlsStream::is_worth_offloading(size_t bytes) const {
  return bytes >= kMinBytesOffloaded && !closed_ && traffic.is_heavy();
}

Task<> TlsStream::offload(std::function<void()> work) {
  offloaded_ = true;
  const auto error = co_await try_await(blocking().run(std::move(work), Priority::kUrgent));
  offloaded_ = false;
  returned_.notify();
  if (closed_) close();
  if (error) throw Error(*error);
  if (!is_awaited_) co_return;
  co_await sleep(0s);  // the other direction has its turn
  if (offloaded_) co_await returned();
}

Task<> TlsStream::returned() {
  is_awaited_ = true;
  co_await returned_.until([&] { return !offloaded_; });
  is_awaited_ = false;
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

Task<> TlsStream::send(std::vector<Buffer> pieces) {
  size_t size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  const auto encrypt_and_flush = [&] {
    const auto reserve_for = [&](size_t bytes) {
      ciphertext_.reserve(ciphertext_.size() + bytes + (bytes / kRecordSize + 2) * kRecordOverhead);
    };
    reserve_for(std::min(size, kSlice));
    size_t done = 0;
    bool is_blocked = false;
    for (const Buffer& piece : pieces) {
      for (Bytes rest = piece.span(); !rest.empty();) {
        const size_t count = std::min(rest.size(), kSlice - done % kSlice);
        write(rest.first(count));
        rest = rest.subspan(count);
        done += count;
        if (done % kSlice != 0 || is_blocked) continue;
        is_blocked = !send_ciphertext();
        if (is_blocked) reserve_for(size - done);
      }
    }
    flush();
  };
  traffic.add(size);
  if (offloaded_) co_await returned();
  if (is_worth_offloading(size)) {
    co_await offload(encrypt_and_flush);
  } else {
    encrypt_and_flush();
  }
  if (congested()) co_await drain();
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
  if (!send_ciphertext()) return false;
  if (ciphertext_.capacity() > kRecordSize) ciphertext_.shrink_to_fit();
  return true;
}

bool TlsStream::send_ciphertext() {
  while (ciphertext_sent_ < ciphertext_.size()) {
    const ssize_t count = ::send(socket_.native_handle(), &ciphertext_[ciphertext_sent_],
                                 ciphertext_.size() - ciphertext_sent_, MSG_NOSIGNAL);
    if (count < 0 && errno == EAGAIN) return false;
    if (count < 0) throw Error(Error::kUnknown, "{}", system_error("sending").what());
    ciphertext_sent_ += count;
  }
  ciphertext_sent_ = 0;
  ciphertext_.clear();
  return true;
}

Task<> TlsStream::drain() {
  for (;;) {
    if (offloaded_) co_await returned();
    bool flushed = false;
    if (is_worth_offloading(ciphertext_.size() - ciphertext_sent_)) {
      co_await offload([&] { flushed = flush(); });
    } else {
      flushed = flush();
    }
    if (flushed) co_return;
    co_await wait_for(asio::socket_base::wait_write);
  }
}

TcpInfo TlsStream::tcp_info() { return tcp_info_of(socket_.native_handle()); }

// Twelve unlimited streams into one host lost packets, and a tenth of the small messages beside
// them took over 200 ms. See journal/transfer.md and journal/long-paths.md.
void TlsStream::limit_bytes_in_flight() {
  constexpr double kBytesPerSecond = 200e6;  // which a longer path must still allow
  const double bytes =
      std::max<double>(kLimitedBytesInFlight, kBytesPerSecond * tcp_info().min_round_trip_us / 1e6);
  const int half = static_cast<int>(std::min(bytes, 1e9) / 2);  // the kernel doubles it
  // The second passes net.core.wmem_max, which is often 208 KiB, but only for root.
  for (const int option : {SO_SNDBUF, SO_SNDBUFFORCE})
    setsockopt(socket_.native_handle(), SOL_SOCKET, option, &half, sizeof half);
}

void TlsStream::retransmit_early(bool early) {
  constexpr int kMinTimeoutOption = 45;  // TCP_RTO_MIN_US, which Debian 12's headers lack
  const int microseconds =
      early ? 50'000 : 200'000;  // a peer may delay its acknowledgement by 40 ms
  setsockopt(socket_.native_handle(), IPPROTO_TCP, kMinTimeoutOption, &microseconds,
             sizeof microseconds);
}

void TlsStream::reset_on_close() {
  boost::system::error_code already_closed;
  std::ignore = socket_.set_option(asio::socket_base::linger(true, 0), already_closed);
}

void TlsStream::close() {
  closed_ = true;
  if (offloaded_) return;  // until it is back
  boost::system::error_code already_closed;
  std::ignore = socket_.close(already_closed);
}

}  // namespace gangway::net
