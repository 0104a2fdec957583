#include "net/connection.h"

#include <netinet/tcp.h>
#include <openssl/ssl.h>

#include "net/peer_revoked.h"
#include "net/resolve.h"
#include "net/tls_stream.h"
#include "proto/move.pb.h"
#include "support/held_workers.h"
#include "support/loopback.h"

namespace gangway::net {
namespace {

using Role = Identity::Role;
using proto::BeginMove;
using proto::Done;
using testing::HasSubstr;

BeginMove numbered(uint64_t id) {
  BeginMove request;
  request.set_id(id);
  return request;
}

Buffer patterned(size_t size) {
  const Buffer bytes(size);
  for (size_t i = 0; i < size; ++i) bytes.data()[i] = i * i >> 5;
  return bytes;
}

std::string words(std::vector<uint32_t> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(uint32_t)};
}

Task<> send_text(TlsStream& stream, const std::string& text) {
  return stream.send({Buffer::copy_of(as_bytes(text))});
}

// The server echoes BeginMove with its payload, never answers Prepare, and refuses Pausing.
class Connections : public testing::Test {
 protected:
  Connections() {
    Router& router = server_.router();
    router.on<BeginMove>(Allow::kHosts, [this](auto& request, Call& call) -> Task<BeginMove> {
      heard_.push_back(request.id());
      call.reply_payload = call.payload;
      co_return request;
    });
    router.on<proto::Prepare>(Allow::kHosts, [](auto&, Call& call) -> Task<Done> {
      co_await call.connection->watch();
      co_return Done();
    });
    router.on<proto::Pausing>(Allow::kOwnRack, [](auto&, Call&) -> Task<Done> {
      throw Error(Error::kNoRoom, "the disk is full");
    });
  }

  ConnectionPtr dial(Network& from) { return result_of(from.dial("server", server_.address())); }

  // It greets, and then neither reads nor writes.
  ConnectionPtr dial_mute_peer(Network& from) {
    const std::string address = loopback_.next_address();
    asio::ip::tcp::acceptor acceptor(loop(), parse_address(address));
    spawn("greeting", [&]() -> Task<> {
      mute_.emplace(co_await acceptor.async_accept(asio::use_awaitable),
                    server_.credentials().context(), TlsStream::Side::kServer);
      co_await mute_->handshake();
      co_await send_text(*mute_, greeting());
    });
    return result_of(from.dial("server", address, 20s));
  }

  // A peer that can send anything at all.
  std::unique_ptr<TlsStream> raw_peer(SSL_CTX* context) {
    asio::ip::tcp::socket socket(loop());
    socket.connect(parse_address(server_.address()));
    auto stream = std::make_unique<TlsStream>(std::move(socket), context, TlsStream::Side::kClient);
    result_of(stream->handshake());
    return stream;
  }
  std::unique_ptr<TlsStream> raw_peer() { return raw_peer(client_.credentials().context()); }
  static std::string greeting(char version = kProtocolVersion) {
    return std::string("gangway") + version;
  }
  static void expect_hang_up_after(TlsStream& peer, const std::string& bytes) {
    const auto converse = [&]() -> Task<> {
      co_await send_text(peer, bytes);
      for (std::array<uint8_t, 1> byte{};;) co_await peer.read(byte);
    };
    EXPECT_TRUE(result_of(try_await(converse())));
  }

  Loopback loopback_;
  Network& server_ = loopback_.join({"server", Role::kHost, "r1"});
  Network& client_ = loopback_.join({"client", Role::kHost, "r1"});
  std::vector<uint64_t> heard_;
  std::optional<TlsStream> mute_;
};

TEST_F(Connections, TheKernelProbesBothEndsWithinMinutes) {
  const ConnectionPtr connection = dial(client_);
  const uint16_t port = parse_address(server_.address()).port();
  int probed = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int socket = std::stoi(entry.path().filename());
    const auto option = [&](int level, int name) {
      int value = 0;
      socklen_t size = sizeof value;
      getsockopt(socket, level, name, &value, &size);
      return value;
    };
    const auto has_port = [&](auto get_name) {
      asio::ip::tcp::endpoint end;
      socklen_t size = end.capacity();
      return get_name(socket, end.data(), &size) == 0 && end.port() == port;
    };
    probed += (has_port(getsockname) || has_port(getpeername)) &&
              option(SOL_SOCKET, SO_KEEPALIVE) != 0 && option(IPPROTO_TCP, TCP_KEEPIDLE) <= 240;
  }
  EXPECT_EQ(probed, 2);
}

TEST_F(Connections, CarryPayloadsOfEverySizeAroundTheirBoundaries) {
  const ConnectionPtr connection = dial(client_);
  for (const size_t around : {size_t{40}, TlsSocket::kRecordSize, 256 * kKiB}) {
    for (size_t size = around - 40; size <= around + 4; ++size) {
      const Buffer sent = patterned(size);
      const auto reply = result_of(connection->call_with<BeginMove>(numbered(size), sent));
      EXPECT_EQ(reply.body.id(), size);
      EXPECT_TRUE(std::ranges::equal(reply.payload.span(), sent.span())) << size;
    }
  }
}

TEST_F(Connections, AreResetAtOnceEvenIfTheirWorkerIsBusy) {
  const ConnectionPtr connection = dial_mute_peer(client_);
  connection->tell(numbered(1), patterned(kMiB));
  std::array<uint8_t, 16> start{};
  result_of(mute_->read(start));

  const HeldWorkers workers;
  connection->close("its grants are released now");
  const auto read_all = [&]() -> Task<> {
    for (;;) co_await mute_->read(start);
  };
  EXPECT_THROW(result_of(read_all()), Error);
}

TEST_F(Connections, SendAShortMessageWithoutTheirWorker) {
  const std::unique_ptr<TlsStream> stream = raw_peer();
  result_of(send_text(*stream, greeting()));
  std::array<uint8_t, 8> theirs{};
  result_of(stream->read(theirs));
  stream->expect(kMiB);
  ASSERT_TRUE(stream->has_worker());
  HeldWorkers workers;
  result_of(send_text(*stream, words({kPing})));
  workers.release();
  uint32_t answer = 0;
  result_of(stream->read(bytes_of(answer)));
  EXPECT_EQ(answer, kPong);
}

TEST_F(Connections, NeedNoWorkerOnceOnlySmallMessagesCome) {
  const ConnectionPtr connection = dial(client_);
  for (int round = 0; round < 3; ++round) {
    const Buffer large = patterned(kMiB);
    const auto reply = result_of(connection->call_with<BeginMove>(numbered(1), large));
    EXPECT_TRUE(std::ranges::equal(reply.payload.span(), large.span()));
    result_of(sleep(10ms));  // the least time for which it stays with its worker
    result_of(connection->call<BeginMove>(numbered(2)));
    const HeldWorkers workers;
    EXPECT_EQ(result_of(connection->call<BeginMove>(numbered(3))).id(), 3);
  }
}

TEST_F(Connections, WithLanesCountAsOne) {
  std::set<ConnectionPtr> seen;
  server_.router().on<proto::Pull>(Allow::kHosts, [&](auto&, Call& call) -> Task<Done> {
    seen.insert(call.connection);
    co_return Done();
  });
  const ConnectionPtr connection = dial(client_);
  for (size_t i = 0; i < Lanes::kMaxLanes; ++i)
    result_of(client_.lanes().widen(connection, server_.address()));
  ASSERT_EQ(connection->lane_count(), Lanes::kMaxLanes);

  std::set<Connection*> used;
  TaskGroup calls;
  for (size_t i = 0; i < Lanes::kMaxLanes; ++i) {
    calls.start([&]() -> Task<> {
      Connection& lane = connection->bulk_lane();
      used.insert(&lane);
      co_await lane.call<Done>(proto::Pull());
    });
  }
  result_of(calls.join());
  result_of(connection->call<Done>(proto::Pull()));
  EXPECT_EQ(used.size(), Lanes::kMaxLanes);
  ASSERT_EQ(seen.size(), 1);

  (*seen.begin())->bulk_lane().close("one lane has failed");
  EXPECT_FALSE((*seen.begin())->is_open());
  result_of(connection->watch());
  for (const Connection* lane : used) EXPECT_FALSE(lane->is_open());
}

TEST_F(Connections, CanBePacedAfterOneOfTheirLanes) {
  struct Unlimited : Pacer {
    Task<size_t> acquire(size_t wanted) override { co_return wanted; }
    void delivered(size_t, size_t, size_t) override {}
    void close() override {}
  };
  const ConnectionPtr connection = dial(client_);
  result_of(client_.lanes().widen(connection, server_.address()));
  connection->bulk_lane().pace_with(std::make_shared<Unlimited>());
  connection->pace_with(std::make_shared<Unlimited>());
  EXPECT_NO_THROW(result_of(connection->call<BeginMove>(numbered(1))));
}

TEST_F(Connections, AreMadeToNamesToo) {
  const std::string& address = server_.address();
  const auto found =
      result_of(resolve("localhost" + address.substr(address.rfind(':')), "a", 120s));
  EXPECT_EQ(found.port(), parse_address(address).port());
  EXPECT_THAT([&] { result_of(resolve("localhost:x", "a", 120s)); },
              Fails(Error::kInvalid, "is not a known host"));
}

TEST_F(Connections, WaitLongerForASilentLaneWhileThePeerIsHeardOnAnother) {
  Network& hasty = loopback_.join({"hasty", Role::kHost, "r1"}, 400ms);
  const ConnectionPtr connection = result_of(hasty.dial("server", server_.address(), 20s));
  ASSERT_TRUE(connection->add_lane(dial_mute_peer(hasty)));
  EXPECT_THAT([&] { result_of(connection->bulk_lane().call<BeginMove>(numbered(1))); },
              Fails(Error::kUnknown, "one of its lanes fell silent"));
  EXPECT_FALSE(connection->is_open());
}

TEST_F(Connections, BlameNoHonestHostForMemoryThatAClosedConnectionsCallsStillHold) {
  ConnectionPtr abandoned;
  bool released = false;
  CondVar release;
  server_.router().on<proto::Pull>(Allow::kHosts, [&](auto&, Call& call) -> Task<Done> {
    abandoned = call.connection;
    co_await release.until([&] { return released; });
    abandoned.reset();
    co_return Done();
  });
  server_.peers().limit_memory(UINT64_MAX - 1);
  const ConnectionPtr hostile = dial(loopback_.join({"hostile", Role::kHost, "r1"}));
  hostile->tell(proto::Pull(), patterned(kMiB));
  run_until([&] { return abandoned != nullptr; });
  hostile->close("it leaves its call behind");
  run_until([&] { return !abandoned->is_open(); });

  server_.peers().limit_memory(1);
  EXPECT_NO_THROW(result_of(dial(client_)->call<BeginMove>(numbered(1))));
  released = true;
  release.notify();
  run_until([&] { return abandoned == nullptr; });
}

TEST_F(Connections, AFloodExcusesNoDaemonThatWasShortOfMemoryBefore) {
  server_.peers().limit_memory(1);
  EXPECT_TRUE(server_.peers().is_short_of_memory());
  result_of(sleep(3100ms));
  EXPECT_TRUE(server_.peers().is_short_of_memory());

  Network& flooder = loopback_.join({"hostile", Role::kHost, "r1"});
  const ConnectionPtr hostile = dial(flooder);
  run_until([&] { return !server_.peers().open_connections().empty(); });
  ConnectionPtr lingering = server_.peers().open_connections().at(0);  // as by a call that waits
  EXPECT_THROW(result_of(hostile->call<BeginMove>(numbered(1))), Error);
  EXPECT_TRUE(server_.peers().is_short_of_memory());

  server_.peers().limit_memory(UINT64_MAX - 1);
  EXPECT_FALSE(server_.peers().is_short_of_memory());
  server_.peers().limit_memory(1);
  EXPECT_FALSE(server_.peers().is_short_of_memory());  // this time it may be the flood

  // The flood cannot be renewed, and excuses the daemon only until its last call has ended.
  EXPECT_THROW(result_of(dial(flooder)->call<BeginMove>(numbered(1))), Error);
  const std::weak_ptr<Connection> last = std::exchange(lingering, nullptr);
  run_until([&] { return last.expired(); });
  EXPECT_TRUE(server_.peers().is_short_of_memory());
  server_.peers().limit_memory(UINT64_MAX - 1);
  EXPECT_NO_THROW(result_of(dial(flooder)->call<BeginMove>(numbered(1))));
}

TEST_F(Connections, TakeNoLaneFromAnotherHostAndAreNotTheirOwn) {
  const ConnectionPtr connection = dial(client_);
  proto::AllowLanes allow;
  allow.set_id(7);
  result_of(connection->call<Done>(allow));
  proto::JoinAsLane join;
  join.set_id(7);
  for (const ConnectionPtr& lane :
       {dial(loopback_.join({"other", Role::kHost, "r1"})), connection}) {
    EXPECT_THAT([&] { result_of(lane->call<Done>(join)); }, Fails(Error::kInvalid, "no such lane"));
  }
}

TEST_F(Connections, HandCallsOverInOrder) {
  const ConnectionPtr connection = dial(client_);
  for (uint64_t id = 0; id < 3000; ++id) connection->tell(numbered(id), patterned(id));
  result_of(connection->call<BeginMove>(numbered(3000)));
  EXPECT_EQ(heard_.size(), 3001);
  EXPECT_TRUE(std::ranges::is_sorted(heard_));
}

TEST_F(Connections, HangingUpReleasesThoseWhoWaitForASilentPeer) {
  const asio::ip::tcp::acceptor silent(loop(), parse_address("127.0.0.1:0"));
  const std::string address = fmt::format("127.0.0.1:{}", silent.local_endpoint().port());
  std::vector<std::string> failures;
  for (int caller = 0; caller < 2; ++caller) {
    spawn("connecting", [&]() -> Task<> {
      const auto connect = [&]() -> Task<> { co_await client_.shared("silent", address); };
      failures.emplace_back((co_await try_await(connect())).value().what());
    });
  }
  result_of(sleep(1ms));
  client_.disconnect_shared("silent", address, "the leader no longer lists this host as live");
  run_until([&] { return failures.size() == 2; });
  EXPECT_THAT(failures, testing::Each(HasSubstr("the leader no longer lists this host as live")));
}

TEST_F(Connections, SilentOnesKeepNobodyOut) {
  std::vector<asio::ip::tcp::socket> silent;
  for (int i = 0; i < 600; ++i) {
    silent.emplace_back(loop()).connect(parse_address(server_.address()));
    loop().restart();
    loop().poll();
  }
  EXPECT_TRUE(dial(client_)->is_open());
}

TEST_F(Connections, CarryErrorsAcrossAndStayOpen) {
  const ConnectionPtr connection = dial(client_);
  EXPECT_THAT([&] { result_of(connection->call<Done>(proto::Pausing())); },
              Fails(Error::kNoRoom, "server: the disk is full"));
  EXPECT_THAT([&] { result_of(connection->call<Done>(proto::Finalize())); },
              Fails(Error::kInvalid, "no such call: Finalize"));
  EXPECT_THAT([&] { result_of(connection->call<Done>(proto::Prepare(), 5ms)); },
              Fails(Error::kUnknown, "waited 5 ms"));
  EXPECT_TRUE(connection->is_open());
}

TEST_F(Connections, CarryAnErrorWhoseTextIsNotUnicode) {
  server_.router().on<proto::Finalize>(Allow::kHosts, [](auto&, Call&) -> Task<Done> {
    throw Error(Error::kNoRoom, "opening {}", "caf\xe9.img");
  });
  EXPECT_THAT([&] { result_of(dial(client_)->call<Done>(proto::Finalize())); },
              Fails(Error::kNoRoom, "opening caf"));
}

TEST_F(Connections, FailTheirCallsWhenClosed) {
  const ConnectionPtr connection = result_of(client_.shared("server", server_.address()));
  spawn("hanging up", [&]() -> Task<> {
    co_await sleep(5ms);
    client_.disconnect_shared("server", server_.address(), "enough");
  });
  EXPECT_THAT([&] { result_of(connection->call<Done>(proto::Prepare())); },
              Fails(Error::kUnknown, "enough"));
  EXPECT_TRUE(result_of(client_.shared("server", server_.address()))->is_open());
}

TEST_F(Connections, CheckWhoIsAtTheOtherEnd) {
  EXPECT_THAT([&] { result_of(client_.dial("other", server_.address())); },
              Fails(Error::kUnknown, "its certificate is that of server"));
  EXPECT_THROW(result_of(client_.dial("", server_.address())), Error) << "not a control host";

  const ConnectionPtr stranger = dial(loopback_.join({"far", Role::kHost, "r2"}));
  EXPECT_THAT([&] { result_of(stranger->call<Done>(proto::Pausing())); },
              Fails(Error::kDenied, "far may not call Pausing"));
  EXPECT_THROW(result_of(dial(loopback_.join({"ann", Role::kAdmin}))->call<BeginMove>(numbered(1))),
               Error);
  EXPECT_THAT(heard_, testing::IsEmpty());
}

TEST_F(Connections, AreRefusedToAPeerWithoutACertificate) {
  const std::shared_ptr<SSL_CTX> anonymous(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  expect_hang_up_after(*raw_peer(anonymous.get()), greeting());
  EXPECT_THAT(loopback_.log.text(), HasSubstr("did not return a certificate"));
}

TEST_F(Connections, TellARevokedPeerFromOneThatHasRevokedUs) {
  const ca::Authority authority = ca::Authority::create(loopback_.scratch / "other");
  const TlsFiles outcast_files = authority.issue({"c1", Identity::Role::kControl});
  TlsFiles member_files = authority.issue({"c2", Identity::Role::kControl});
  member_files.revoked = authority.revocation_list();
  authority.revoke("c1");
  const auto join = [&](const TlsFiles& files) -> Network& {
    auto& network =
        forever<Network>(forever<Credentials>(files), loopback_.next_address(), Loopback::kTimeout);
    network.listen();
    return network;
  };
  Network &outcast = join(outcast_files), &member = join(member_files);
  const auto outcome = [](Network& from, Network& to) -> Task<std::string> {
    try {
      co_await from.dial(to.identity().name, to.address());
      co_return "connected";
    } catch (const PeerRevoked&) {
      co_return "revoked";
    } catch (const Error&) {
      co_return "refused";
    }
  };
  EXPECT_EQ(result_of(outcome(member, outcast)), "revoked");
  EXPECT_EQ(result_of(outcome(outcast, member)), "refused");
}

TEST_F(Connections, AreRefusedToAnotherVersion) {
  expect_hang_up_after(*raw_peer(), greeting(kProtocolVersion + 1));
  EXPECT_THAT(loopback_.log.text(), HasSubstr("upgrade the older"));
}

TEST_F(Connections, AreClosedOnAnOversizedOrMalformedMessage) {
  expect_hang_up_after(*raw_peer(), greeting() + words({8, kMaxMessageBytes, 1}));
  expect_hang_up_after(*raw_peer(), greeting() + words({8, 0xffff'ffff, 1}));
  expect_hang_up_after(*raw_peer(), greeting() + words({12, 4, 0, 0xffff'ffff}));
  EXPECT_EQ(result_of(dial(client_)->call<BeginMove>(numbered(1))).id(), 1);
}

TEST_F(Connections, AreClosedOnTooManyOpenCalls) {
  const ConnectionPtr connection = dial(client_);
  for (int i = 0; i < 3000; ++i) connection->tell(proto::Prepare());
  result_of(connection->watch());
}

TEST_F(Connections, GiveUpOnASilentPeerButNotOnASlowOne) {
  constexpr Duration kTimeout = 500ms;
  Network& impatient = loopback_.join({"impatient", Role::kHost, "r1"}, kTimeout);
  const ConnectionPtr slow = result_of(impatient.dial("server", server_.address(), 20s));
  EXPECT_THAT([&] { result_of(slow->call<Done>(proto::Prepare(), 3 * kTimeout)); },
              Fails(Error::kUnknown, "waited"));

  const ConnectionPtr silent = dial_mute_peer(impatient);
  EXPECT_THAT([&] { result_of(silent->call<Done>(proto::Prepare())); },
              Fails(Error::kUnknown, "it was silent for 500 ms"));
}

TEST_F(Connections, WaitLongerForACongestedPeerWhoseKernelAnswers) {
  const ConnectionPtr congested =
      dial_mute_peer(loopback_.join({"impatient", Role::kHost, "r1"}, 800ms));
  congested->expect_congestion();
  EXPECT_EQ(result_of(congested->watch()), "it was silent for " + format_duration(4s));
}

// The sender's pings would wait behind that message, so it would hear nothing.
TEST_F(Connections, GiveSignsOfLifeWhileALongMessageArrives) {
  const ConnectionPtr connection =
      dial_mute_peer(loopback_.join({"impatient", Role::kHost, "r1"}, 800ms));
  bool heard = false;
  TaskGroup all;
  const auto listen = [&]() -> Task<> {
    for (uint32_t word = 0; word != kPong;) co_await mute_->read(bytes_of(word));
    heard = true;
  };
  const auto trickle = [&]() -> Task<> {
    constexpr uint32_t kBytes = 2000;
    co_await send_text(*mute_, words({8 + kBytes, 0, kBytes}));
    for (uint32_t sent = 1; sent < kBytes && !heard; ++sent, co_await sleep(10ms)) {
      co_await send_text(*mute_, "x");
    }
    connection->close("the test is over");
  };
  run([&]() -> Task<> {
    all.start(listen());
    all.start(trickle());
    co_await connection->watch();
    co_await try_await(all.join());
  });
  EXPECT_TRUE(heard);
}

TEST_F(Connections, TellOfALullOnceBeforeTheyGiveUp) {
  const ConnectionPtr silent =
      dial_mute_peer(loopback_.join({"impatient", Role::kHost, "r1"}, 200ms));
  int lulls = 0;
  silent->on_peer_quiet = [&] { lulls += silent->is_open(); };
  result_of(silent->watch());
  EXPECT_EQ(lulls, 1);
}

// Grants what the test has allowed, a little at a time.
struct Allowance : Pacer {
  Task<size_t> acquire(size_t wanted) override {
    co_await changed.until([&] { return granted < allowed || closed; });
    if (closed) throw Error(Error::kUnknown, "closed");
    const size_t bytes = std::min({wanted, allowed - granted, 20 * kKiB});
    granted += bytes;
    co_return bytes;
  }
  void delivered(size_t bytes, size_t more, size_t) override {
    settled += bytes;
    extra += more;
  }
  void close() override {
    closed = true;
    changed.notify();
  }

  size_t allowed = 0, granted = 0, settled = 0, extra = 0;
  bool closed = false;
  CondVar changed;
};

TEST_F(Connections, SendNoMoreThanTheirPacerGrantsAndAccountForEveryByte) {
  const ConnectionPtr connection = dial(client_);
  const auto pacer = std::make_shared<Allowance>();
  connection->pace_with(pacer);
  pacer->allowed = 100 * kKiB;
  connection->tell(numbered(1), patterned(kMiB));
  run_until([&] { return pacer->settled == pacer->allowed; });
  EXPECT_GT(connection->backlog(), kMiB - pacer->allowed) << "headers count too";
  EXPECT_THAT(heard_, testing::IsEmpty());

  pacer->allowed = 2 * kMiB;
  pacer->changed.notify();
  run_until([&] { return !heard_.empty() && pacer->settled == pacer->granted; });
  EXPECT_EQ(connection->wire_bytes(), pacer->granted + pacer->extra);
  EXPECT_LT(pacer->granted, kMiB + kMiB / 20);
  connection->close("done");
  EXPECT_TRUE(pacer->closed);
}

TEST_F(Connections, KeepStuckBytesOnlyWhileTheirGrantsAreRenewed) {
  struct Renewing : Allowance {
    Task<> renew(size_t bytes, Time) override {
      EXPECT_EQ(bytes, granted - settled);
      if (++renewals > 2) throw Error(Error::kUnknown, "no leader");
      renewed_at = now();
      co_return;
    }
    int renewals = 0;
    Time renewed_at;
  };
  constexpr Duration kFailureTimeout = 1s;
  const ConnectionPtr connection =
      dial_mute_peer(loopback_.join({"stuck", Role::kHost, "r1"}, kFailureTimeout));
  const auto pacer = std::make_shared<Renewing>();
  pacer->allowed = 64 * kMiB;
  connection->pace_with(pacer);
  for (int i = 0; i < 32; ++i) connection->tell(numbered(i), patterned(kMiB));
  run_until([&] {  // the peer is heard, though it reads nothing
    if (pacer->closed) return true;
    mute_->send_if_idle(as_bytes(words({kPong})));
    return false;
  });
  EXPECT_THAT(result_of(connection->watch()), HasSubstr("no leader has renewed"));
  EXPECT_GT(now() - pacer->renewed_at, grant_lifetime(kFailureTimeout) - 500ms);
}

TEST_F(Connections, GiveUpOnASilentPeerThatHoldsGrantsEvenIfNoReplyIsAwaited) {
  const ConnectionPtr connection =
      dial_mute_peer(loopback_.join({"impatient", Role::kHost, "r1"}, 500ms));
  const auto pacer = std::make_shared<Allowance>();
  pacer->allowed = 32 * kMiB;
  connection->pace_with(pacer);
  for (int i = 0; i < 16; ++i) connection->tell(numbered(i), patterned(kMiB));
  run_until([&] { return pacer->closed; });
  EXPECT_THAT(result_of(connection->watch()), HasSubstr("silent"));
}

}  // namespace
}  // namespace gangway::net
