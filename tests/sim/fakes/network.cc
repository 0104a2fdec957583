// Stands in for net/network.cc, net/tls_socket.cc and net/identity.cc. Nothing is encrypted, but
// everything takes the room that it would. A TlsSocket's "session" is its Socket.
#include "net/network.h"

#include "net/tls_stream.h"
#include "sim/fakes/wire.h"

namespace gangway::net {
namespace {

using sim::Machine;
using sim::Process;
using sim::Socket;
using sim::world;

constexpr size_t kHandshakeBytes = 2000;  // each way
constexpr size_t kBytesBeforeLanes = 16 * kKiB;

auto& listeners = *new std::map<const Process*, std::function<void(Socket*)>>;

Identity identity_of(const Machine& machine) {
  return {machine.name, machine.rack.empty() ? Identity::Role::kControl : Identity::Role::kHost,
          machine.rack};
}

Socket& socket_of(const SSL* session) { return *std::bit_cast<Socket*>(session); }

ConnectionPtr connection_over(Socket* socket, const Router& router, Duration failure_timeout) {
  return std::make_shared<Connection>(
      std::make_unique<TlsStream>(asio::ip::tcp::socket(loop()), std::bit_cast<SSL_CTX*>(socket),
                                  TlsStream::Side::kClient),
      router, failure_timeout);
}

}  // namespace

Credentials::Credentials(TlsFiles) : identity_(identity_of(world().current->machine)) {}
bool Credentials::is_revoked(const Identity&) { return false; }
int64_t Credentials::expiry_unix_seconds() { return std::numeric_limits<int64_t>::max(); }

Identity peer_identity(const SSL* session) {
  return identity_of(socket_of(session).peer_machine());
}

std::string_view name_of(Identity::Role role) {
  return role == Identity::Role::kHost ? "host" : "control";
}

// ---- Sockets

TlsSocket::TlsSocket(asio::ip::tcp::socket unused, SSL_CTX* socket, Side)
    : socket_(std::move(unused)), session_(std::bit_cast<SSL*>(socket)) {}

TlsSocket::~TlsSocket() { close(); }

bool TlsSocket::try_handshake() { return true; }

size_t TlsSocket::read_some(MutableBytes into) {
  const size_t count = socket_of(session_).receive(into);
  bytes_read_ += count;
  return count;
}

void TlsSocket::write(Bytes bytes) { plaintext_ += as_text(bytes); }
bool TlsSocket::send_records() { return true; }

bool TlsSocket::flush() {
  if (!socket_of(session_).is_open()) throw Error(Error::kUnknown, "the connection was closed");
  for (size_t at = 0; at < plaintext_.size(); at += kRecordSize) {
    const std::string record = plaintext_.substr(at, kRecordSize);
    bytes_encrypted_ += record.size() + kRecordOverhead;
    socket_of(session_).send(record, record.size() + kRecordOverhead);
  }
  plaintext_.clear();
  return true;
}

Task<> TlsSocket::wait_for(Readiness) { return socket_of(session_).wait_for_bytes(); }
void TlsSocket::move_to(asio::io_context&) { sim::note("a socket went to a worker"); }

// The seed chooses whether the loop can borrow it, and how long each trip to the worker takes.
Task<> TlsSocket::repeat_on(Worker&, const std::function<bool()>& step, Readiness readiness,
                            bool is_short) {
  if (is_short && !world().one_in(4) && step()) co_return;
  const auto self = shared_from_this();
  co_await sleep(world().delay(20us, 20ms));
  while (!step()) co_await wait_for(readiness);
  co_await sleep(world().delay(20us, 20ms));
}

void TlsSocket::post_to(Worker&, std::function<void()> job) { job(); }
void TlsSocket::close() { socket_of(session_).close(); }

uint64_t TlsSocket::bytes_arrived() { return bytes_read_ + socket_of(session_).bytes_unread(); }
TcpInfo TlsSocket::tcp_info() { return socket_of(session_).info(); }
void TlsSocket::limit_bytes_in_flight() {}
void TlsSocket::retransmit_early(bool) {}
void TlsSocket::reset_on_close() {}
void TlsSocket::reset() { close(); }
void TlsSocket::retransmit_steadily(bool steadily) {
  socket_of(session_).retransmit_steadily(steadily);
}
void TlsSocket::hold_back(bool is_held) { socket_of(session_).hold_back(is_held); }

// ---- Dialling

void Peers::send_heartbeats() {}  // no simulated loop falls behind
bool Peers::is_short_of_memory() { return false; }

Network::Network(Credentials& credentials, std::string address, Duration failure_timeout)
    : credentials_(credentials),
      address_(std::move(address)),
      failure_timeout_(failure_timeout),
      router_(credentials.identity().rack) {}

void Network::listen() {
  listeners[world().current] = [this](Socket* socket) {
    connection_over(socket, router_, failure_timeout_)->start();
  };
}

Task<bool> Network::knock(std::string, std::string address, Duration allowed) {
  const Machine& here = world().current->machine;
  const Machine& there = sim::machine_named(address);
  const bool answers = cross(here, there, kPacketHeaders) && cross(there, here, kPacketHeaders);
  co_await sleep(answers ? 1ms : allowed);
  co_return answers;
}

Task<ConnectionPtr> Network::dial(std::string, std::string address,
                                  std::optional<Duration> timeout) {
  const Machine& here = world().current->machine;
  if (address.empty()) throw Error(Error::kUnknown, "there is no address to dial");
  const Machine& there = sim::machine_named(address);
  const Time deadline = now() + timeout.value_or(failure_timeout_);
  for (Time next_try = now(); now() < deadline; co_await sleep(20ms)) {
    if (now() < next_try) continue;
    co_await sleep(world().delay(1ms, 50ms));
    if (!cross(here, there, kPacketHeaders) || !cross(there, here, kPacketHeaders)) {
      next_try = now() + 1s;
      continue;
    }
    Process* const server = there.daemon;
    if (!listeners.contains(server)) {
      throw Error(Error::kUnknown, "connecting to {}: Connection refused", address);
    }
    if (server->stopped) {
      next_try = now() + 100ms;
      continue;
    }
    cross(here, there, kHandshakeBytes);
    cross(there, here, kHandshakeBytes);
    const auto [near, far] = Socket::connect(*world().current, *server);
    world().at(now(), server, [server, far] { listeners.at(server)(far); });
    const ConnectionPtr connection = connection_over(near, router_, failure_timeout_);
    // No simulated connection is busy enough to be widened, so some of those that carry pages are.
    if (!here.rack.empty() && !there.rack.empty()) {
      spawn("adding lanes", [this, address, weak = std::weak_ptr(connection)]() -> Task<> {
        co_await sleep(world().delay(1ms, 500ms));
        const ConnectionPtr first = weak.lock();
        if (first && first->is_open() && first->lane_count() == 0 &&
            first->traffic() > kBytesBeforeLanes) {
          co_await lanes_.widen(first, address);
        }
      });
    }
    connection->start();
    co_return connection;
  }
  throw Error(Error::kUnknown, "connecting to {}: no answer", address);
}

uint64_t bytes_sent_and_received() { return 0; }

}  // namespace gangway::net
