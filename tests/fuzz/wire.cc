// What a peer with a valid certificate may send on a connection: chunks, frames and envelopes.
#include <sys/socket.h>

#include "ca/authority.h"
#include "fuzz/fuzzer.h"
#include "net/router.h"
#include "net/tls_stream.h"
#include "proto/ledger.pb.h"

namespace gangway::fuzz {
namespace {

std::string word(uint32_t value) { return {reinterpret_cast<char*>(&value), sizeof value}; }

std::string chunk_of(const proto::Envelope& envelope, const std::string& payload) {
  const std::string head = envelope.SerializeAsString();
  const std::string message = word(head.size()) + word(payload.size()) + head + payload;
  return word(message.size()) + message;
}

struct Daemon {
  Daemon() {
    router.on<proto::ChangeGuest>(net::Allow::kHosts,
                                  [](auto&, net::Call& call) -> Task<proto::Done> {
                                    call.reply_payload = call.payload;
                                    co_return proto::Done();
                                  });
  }
  net::Credentials credentials{
      ca::Authority::create(scratch() / "certs").issue({"h1", net::Identity::Role::kHost, "r1"})};
  net::Router router{"r1"};
};

}  // namespace

std::vector<std::string> seeds() {
  proto::ChangeGuest change;
  change.mutable_hand_over()->mutable_image()->add_wanted("h1");
  proto::Envelope call;
  call.set_call(1);
  call.set_method(net::Router::method_of(change));
  call.set_body(change.SerializeAsString());
  proto::Envelope reply;
  reply.set_call(1);
  proto::Envelope failure = reply;
  failure.set_error_kind(Error::kNoRoom);
  failure.set_error("full");
  return {chunk_of(call, "pages") + word(0xffff'ffff) + chunk_of(reply, ""), chunk_of(failure, "")};
}

void try_input(Bytes input) {
  static auto& daemon = *new Daemon;
  std::array<int, 2> ends{};
  GANGWAY_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
  const auto stream = [&](int end, net::TlsStream::Side side) {
    return std::make_unique<net::TlsStream>(asio::ip::tcp::socket(loop(), asio::ip::tcp::v4(), end),
                                            daemon.credentials.context(), side);
  };
  auto hostile = stream(ends[0], net::TlsStream::Side::kClient);
  auto ours = stream(ends[1], net::TlsStream::Side::kServer);
  run([&]() -> Task<> {
    TaskGroup both;
    both.start(hostile->handshake());
    both.start(ours->handshake());
    co_await both.join();
    const auto connection = std::make_shared<net::Connection>(std::move(ours), daemon.router, 1h);
    connection->start();
    both.start([&]() -> Task<> { co_await connection->call<proto::GuestReply>(proto::Done()); });
    co_await try_await(hostile->send({Buffer::copy_of(input)}));
    shutdown(ends[0], SHUT_WR);
    co_await connection->watch();
    co_await try_await(both.join());
  });
}

}  // namespace gangway::fuzz
