#include "net/tls_socket.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>

#include <boost/asio/redirect_error.hpp>

namespace gangway::net {
namespace {

// The allocator keeps buffers of up to 160 KiB for each thread: see daemon/main.cc.
constexpr size_t kReadAhead = 9 * (TlsSocket::kRecordSize + TlsSocket::kRecordOverhead);
constexpr size_t kMinLowWater = 32 * kKiB;
constexpr size_t kMaxLowWater = 512 * kKiB;
// AES-GCM is safe for about 390 GB with one key (RFC 8446, 5.5), which a disk can pass, and OpenSSL
// never renews it. A new key costs 27 bytes, so it comes often enough for every large move to try
// it.
constexpr uint64_t kBytesPerKey = 256 * kMiB;

std::atomic<uint64_t> traffic = 0;

}  // namespace

uint64_t bytes_sent_and_received() { return traffic; }

TlsSocket::TlsSocket(asio::ip::tcp::socket socket, SSL_CTX* context, Side side)
    : socket_(std::move(socket)), session_(SSL_new(context)), descriptor_(socket_.native_handle()) {
  GANGWAY_CHECK(session_ != nullptr);
  boost::system::error_code gone;  // then the handshake fails
  std::ignore = socket_.non_blocking(true, gone);
  std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), gone);
  BIO* const both_ways = ciphertext_of(this);
  SSL_set_bio(session_, both_ways, both_ways);
  side == Side::kClient ? SSL_set_connect_state(session_) : SSL_set_accept_state(session_);
}

TlsSocket::~TlsSocket() { SSL_free(session_); }

BIO* TlsSocket::ciphertext_of(TlsSocket* socket) {
  static BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "ciphertext");
    BIO_meth_set_write(made, [](BIO* sink, const char* data, int size) {
      auto* self = static_cast<TlsSocket*>(BIO_get_data(sink));
      self->ciphertext_.append(data, size);
      self->bytes_encrypted_ += size;
      return size;
    });
    BIO_meth_set_read(made, [](BIO* source, char* data, int size) {
      auto* self = static_cast<TlsSocket*>(BIO_get_data(source));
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
  BIO_set_data(sink, socket);
  BIO_set_init(sink, 1);
  return sink;
}

// OpenSSL can read ahead too, but would then move all the rest for each record.
int TlsSocket::receive(MutableBytes into) {
  if (received_.empty()) {
    const Buffer room(kReadAhead);
    const ssize_t count = ::recv(socket_.native_handle(), room.data(), room.size(), 0);
    if (count <= 0) return static_cast<int>(count);
    received_ = room.slice(0, count);
    bytes_read_ += count;
    traffic += count;
  }
  const size_t count = std::min(into.size(), received_.size());
  std::memcpy(into.data(), received_.data(), count);
  received_ =
      count < received_.size() ? received_.slice(count, received_.size() - count) : Buffer();
  return static_cast<int>(count);
}

bool TlsSocket::try_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(session_);
  if (result != 1) throw_unless_waiting(result);
  return result == 1;
}

size_t TlsSocket::read_some(MutableBytes into) {
  if (read_failure_) throw Error(*read_failure_);
  if (ERR_peek_error() != 0) ERR_clear_error();  // another connection's would pass for ours
  size_t count = 0;
  const int result = SSL_read_ex(session_, into.data(), into.size(), &count);
  if (result == 1) return count;
  throw_unless_waiting(result);
  wake_at(into.size());
  return 0;
}

// Has the kernel wake the reader once most of these bytes are there, rather than for each packet.
// Up to a record of them may be inside OpenSSL already.
void TlsSocket::wake_at(size_t bytes) {
  const int low_water = bytes < kMinLowWater + 2 * kRecordSize
                            ? 1
                            : static_cast<int>(std::min(bytes - 2 * kRecordSize, kMaxLowWater));
  if (std::exchange(low_water_, low_water) == low_water) return;
  setsockopt(socket_.native_handle(), SOL_SOCKET, SO_RCVLOWAT, &low_water, sizeof low_water);
}

uint64_t TlsSocket::bytes_arrived() {
  int waiting = 0;
  ioctl(descriptor_, FIONREAD, &waiting);
  return bytes_read_ + waiting;
}

// Returns if the call that gave `result` only lacks bytes from the peer.
void TlsSocket::throw_unless_waiting(int result) {
  const int problem = SSL_get_error(session_, result);
  if (problem == SSL_ERROR_WANT_READ) {
    send_records();  // reading may have made TLS want to write
    return;
  }
  const bool refused = problem == SSL_ERROR_SSL &&
                       ERR_GET_REASON(ERR_peek_error()) != SSL_R_UNEXPECTED_EOF_WHILE_READING;
  const long verdict = SSL_get_verify_result(session_);
  std::string reason = tls_error();
  if (verdict != X509_V_OK) reason += fmt::format(": {}", X509_verify_cert_error_string(verdict));
  read_failure_ = Error(refused ? Error::kDenied : Error::kUnknown, "{}", reason);
  if (refused) send_records();  // the alert tells the peer why
  throw Error(*read_failure_);
}

Task<> TlsSocket::wait_for(Readiness readiness) {
  boost::system::error_code failure;
  co_await socket_.async_wait(readiness, asio::redirect_error(asio::use_awaitable, failure));
  if (descriptor_ < 0 || (failure && failure != asio::error::operation_aborted))
    throw Error(Error::kUnknown, "the connection was closed");
}

bool TlsSocket::has_unread() const {
  return !received_.empty() || SSL_pending(session_) > 0 || read_failure_;
}

// One call of repeat_on(), as the handler of its waits on the worker.
struct TlsSocket::Repetition {
  std::shared_ptr<TlsSocket> self;
  const std::function<bool()>* step;
  Readiness readiness;
  std::function<void(std::exception_ptr)> finish;

  void wait() && {
    asio::ip::tcp::socket& socket = self->socket_;
    socket.async_wait(readiness, std::move(*this));
  }

  void operator()(boost::system::error_code failure = {}) {
    std::exception_ptr thrown;
    try {
      const std::lock_guard lock(self->mutex_);
      if (self->descriptor_ < 0 || (failure && failure != asio::error::operation_aborted))
        throw Error(Error::kUnknown, "the connection was closed");
      if (!(*step)()) return std::move(*this).wait();
      if (readiness == Readiness::wait_read)
        self->wake_at(1);  // the next read may begin by waiting
    } catch (...) {
      thrown = std::current_exception();
    }
    finish(std::move(thrown));
  }
};

// A wait that begins here wakes the worker only once there is something to do.
Task<> TlsSocket::repeat_on(Worker& worker, const std::function<bool()>& step, Readiness readiness,
                            bool is_short) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && is_short && step()) co_return;
  const bool waits = lock && (is_short || (readiness == Readiness::wait_read && !has_unread()));
  if (!waits) lock = {};  // the worker may take this thread's core as it wakes
  co_await on_another_thread([&](std::function<void(std::exception_ptr)> finish) {
    Repetition repetition{shared_from_this(), &step, readiness, std::move(finish)};
    waits ? std::move(repetition).wait() : worker.post(std::move(repetition));
    lock = {};
  });
}

void TlsSocket::post_to(Worker& worker, std::function<void()> job) {
  worker.post([self = shared_from_this(), job = std::move(job)] {
    const std::lock_guard lock(self->mutex_);
    job();
  });
}

void TlsSocket::write(Bytes bytes) {
  if (bytes.size() >= kRecordSize)
    ciphertext_.reserve(ciphertext_.size() +
                        (bytes.size() / kRecordSize + 2) * (kRecordSize + kRecordOverhead));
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

void TlsSocket::encrypt(Bytes bytes) {
  const uint64_t key = bytes_encrypted_ / kBytesPerKey;
  size_t count = 0;
  if (!bytes.empty() && SSL_write_ex(session_, bytes.data(), bytes.size(), &count) != 1) {
    throw Error(Error::kUnknown, "{}", tls_error());
  }
  if (bytes_encrypted_ / kBytesPerKey == key) return;
  if (SSL_key_update(session_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1 ||
      SSL_do_handshake(session_) != 1) {
    throw Error(Error::kUnknown, "renewing its key: {}", tls_error());
  }
}

bool TlsSocket::flush() {
  encrypt(as_bytes(plaintext_));
  plaintext_.clear();
  if (!send_records()) return false;
  if (ciphertext_.capacity() > kRecordSize) ciphertext_.shrink_to_fit();
  return true;
}

bool TlsSocket::send_records() {
  while (ciphertext_sent_ < ciphertext_.size()) {
    const ssize_t count = ::send(socket_.native_handle(), &ciphertext_[ciphertext_sent_],
                                 ciphertext_.size() - ciphertext_sent_, MSG_NOSIGNAL);
    has_unsent_ = count < 0 && errno == EAGAIN;
    if (has_unsent_) return false;
    if (count < 0) throw Error(Error::kUnknown, "{}", system_error("sending").what());
    ciphertext_sent_ += count;
    traffic += count;
  }
  ciphertext_sent_ = 0;
  ciphertext_.clear();
  return true;
}

// Asio asks for a family only to open a socket, or to name its ends.
void TlsSocket::move_to(asio::io_context& context) {
  socket_ = asio::ip::tcp::socket(context, asio::ip::tcp::v4(), socket_.release());
}

TcpInfo TlsSocket::tcp_info() { return tcp_info_of(descriptor_); }

// Twelve unlimited streams into one host lost packets, and a tenth of the small messages beside
// them took over 200 ms. See journal/transfer.md and journal/long-paths.md.
void TlsSocket::limit_bytes_in_flight() {
  constexpr double kBytesPerSecond = 200e6;  // which a longer path must still allow
  const double bytes =
      std::max<double>(kLimitedBytesInFlight, kBytesPerSecond * tcp_info().min_round_trip_us / 1e6);
  const int half = static_cast<int>(std::min(bytes, 1e9) / 2);  // the kernel doubles it
  // The second passes net.core.wmem_max, which is often 208 KiB, but only for root.
  for (const int option : {SO_SNDBUF, SO_SNDBUFFORCE})
    setsockopt(descriptor_, SOL_SOCKET, option, &half, sizeof half);
}

void TlsSocket::retransmit_early(bool early) {
  constexpr int kMinTimeoutOption = 45;  // TCP_RTO_MIN_US, which Debian 12's headers lack
  const int microseconds =
      early ? 50'000 : 200'000;  // a peer may delay its acknowledgement by 40 ms
  setsockopt(descriptor_, IPPROTO_TCP, kMinTimeoutOption, &microseconds, sizeof microseconds);
}

// The kernel gives up after a number of tries, unless it is given a time instead.
void TlsSocket::retransmit_steadily(bool steadily) {
  constexpr int kMaxTimeoutOption = 44;  // TCP_RTO_MAX_MS
  const auto set = [&](int option, Duration time) {
    const int milliseconds = static_cast<int>(time / 1ms);
    setsockopt(descriptor_, IPPROTO_TCP, option, &milliseconds, sizeof milliseconds);
  };
  if (steadily) set(TCP_USER_TIMEOUT, 24h);
  set(kMaxTimeoutOption, steadily ? 1s : 120s);
  if (!steadily) set(TCP_USER_TIMEOUT, 0s);
}

void TlsSocket::hold_back(bool is_held) {
  const uint64_t rate = is_held ? kHeldSegmentsPerSecond * tcp_info().segment_size : UINT64_MAX;
  if (setsockopt(descriptor_, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate) != 0)
    throw system_error("holding a connection back");
}

void TlsSocket::reset_on_close() {
  const linger no_time{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor_, SOL_SOCKET, SO_LINGER, &no_time, sizeof no_time);
}

// See connect(2): that family dissolves the connection.
void TlsSocket::reset() {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  std::ignore = ::connect(descriptor_.exchange(-1), &nowhere, sizeof nowhere);
}

void TlsSocket::close() {
  descriptor_ = -1;
  boost::system::error_code already_closed;
  std::ignore = socket_.close(already_closed);
}

}  // namespace gangway::net
