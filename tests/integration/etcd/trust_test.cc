// etcd follows the TLS files, though it checks a certificate only at the handshake.
#include "etcd/supervisor/connections.h"
#include "etcd/supervisor/issuer.h"
#include "etcd/supervisor/quorum_recovery.h"
#include "etcd/supervisor/restart_turn.h"
#include "support/scratch.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

using asio::ip::tcp;
using enum RestartTurn::Needs;
using Role = net::Identity::Role;
using StateIds = std::map<std::string, uint64_t>;

net::Network& network_of(StoreCluster& cluster) {
  return StoreCluster::forever<net::Network>(cluster.credentials({"asker", Role::kControl}),
                                             cluster.address(22000), 60s);
}

Task<> until(std::function<Task<bool>()> condition) {
  for (const Time deadline = now() + 120s; !co_await condition(); co_await sleep(50ms)) {
    if (now() > deadline) throw Error(Error::kFailed, "waited in vain");
  }
}

// Waits until every member serves, and none in one of the `old` states.
Task<StateIds> serving_states(net::Network& network, Members members, StateIds old = {}) {
  StateIds ids;
  co_await until([&]() -> Task<bool> {
    ids.clear();
    for (const auto& [name, peer] : co_await poll_peers(network, members)) {
      if (peer.serving() && peer.state_id() != old[name]) ids[name] = peer.state_id();
    }
    co_return ids.size() == members.size();
  });
  co_return ids;
}

void openssl(const Path& folder, const std::string& words) {
  const std::string command =
      fmt::format("cd {} && openssl {} 2>/dev/null", folder.string(), words);
  if (std::system(command.c_str()) != 0) throw Error(Error::kFailed, "{} failed", command);
}

Path certs_of(StoreCluster& cluster) { return cluster.authority().revocation_list().parent_path(); }

TEST(Supervisor, ARevokedCertificateThatNoMemberHasUsedLosesItsConnectionWithoutARestart) {
  StoreCluster cluster(1);
  run([&]() -> Task<> {
    net::Network& network = network_of(cluster);
    co_await cluster.healthy(1);
    co_await until([&]() -> Task<bool> { co_return exists(cluster.disk(0) / "store/shown.pem"); });
    const StateIds before = co_await serving_states(network, cluster.members());
    Client& thief = StoreCluster::forever<Client>(cluster.credentials({"spare", Role::kControl}),
                                                  cluster.members());
    co_await thief.transact({}, 60s);
    cluster.authority().revoke("spare");
    co_await until([&]() -> Task<bool> {
      co_return (co_await try_await(thief.transact({}, 5s))).has_value();
    });
    co_await cluster.put("key", "kept");
    EXPECT_EQ(co_await serving_states(network, cluster.members()), before);
  });
}

TEST(Supervisor, EachMemberRestartsForARenewedIssuer) {
  StoreCluster cluster(3);
  const Path certs = certs_of(cluster);
  run([&]() -> Task<> {
    net::Network& network = network_of(cluster);
    co_await cluster.healthy(3);
    const StateIds before = co_await serving_states(network, cluster.members());
    openssl(certs, "x509 -x509toreq -in control-ca.pem -key control-ca.key -out request.pem");
    replace_file(certs / "extensions", "basicConstraints=CA:TRUE\nsubjectKeyIdentifier=hash\n");
    openssl(
        certs,
        "x509 -req -in request.pem -extfile extensions -CA ca.pem -CAkey ca.key -out renewed.pem");
    const std::string old = read_file(certs / "control-ca.pem");
    for (const auto& [name, address] : cluster.members()) {
      std::string chain = read_file(certs / (name + ".pem"));
      chain.replace(chain.find(old), old.size(), read_file(certs / "renewed.pem"));
      replace_file(certs / (name + ".pem"), chain);
    }
    co_await serving_states(network, cluster.members(), before);
    co_await cluster.put("key", "kept");
  });
}

TEST(Supervisor, TheMembersFollowAnIssuerWithANewKey) {
  StoreCluster cluster(3);
  const Path certs = certs_of(cluster);
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await cluster.put("key", "kept");
    openssl(certs,
            "req -x509 -config /dev/null -subj /CN=next -noenc -newkey ec -pkeyopt "
            "ec_paramgen_curve:P-256 -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:TRUE "
            "-keyout control-ca.key -out control-ca.pem");
    const ca::Authority next(certs);
    const std::string address = cluster.address(0), ip = address.substr(0, address.find(':'));
    for (const auto& [name, at] : cluster.members()) next.issue({name, Role::kControl}, {ip});
    Client& renewed = cluster.connect(0);
    co_await until([&]() -> Task<bool> {
      co_return std::ranges::all_of(co_await renewed.health(), &Client::MemberHealth::voting);
    });
    EXPECT_EQ((co_await renewed.transact({.expect = {{"key", 0}}}, 60s)).found["key"].value,
              "kept");
  });
}

TEST(Supervisor, MembersRestartInTurnAndOnlyWithAVoteToSpare) {
  StoreCluster cluster(3);
  net::Network& network = network_of(cluster);
  const auto turn_of = [&](int member) -> RestartTurn& {
    return StoreCluster::forever<RestartTurn>(
        StoreCluster::forever<SupervisorSettings>(
            SupervisorSettings{.name = StoreCluster::name(member), .members = cluster.members()}),
        network);
  };
  // Waits for an answer, since the store may be slow. A new RestartTurn has seen no turn lapse.
  const auto may_restart = [&](int member, RestartTurn::Needs needs) -> Task<bool> {
    bool may = false;
    co_await until([&]() -> Task<bool> {
      co_return !co_await try_await(turn_of(member).try_take(needs), may);
    });
    co_return may;
  };
  run([&]() -> Task<> {
    co_await cluster.healthy(3);
    co_await until([&] { return may_restart(0, kASpareVote); });
    EXPECT_FALSE(co_await may_restart(1, kOnlyTheTurn));
    cluster.kill(0);
    EXPECT_FALSE(co_await may_restart(1, kASpareVote));
    cluster.start(0);
    co_await until([&] { return may_restart(1, kASpareVote); });
  });
}

TEST(TrustedAuthority, IsNeverARoot) {
  const Scratch scratch;
  const net::TlsFiles tls = ca::Authority::create(scratch / "certs").issue({"ada", Role::kAdmin});
  const Path chain =
      scratch.write("chain.pem", read_file(tls.certificate) + read_file(tls.authority));
  EXPECT_THAT([&] { issuer_in(chain); }, Fails(Error::kInvalid, "signed by a root"));
}

TEST(EndConnections, EndsOnlyThoseThatAreChosenAndNoneOfAProcessToItself) {
  tcp::acceptor acceptor(loop(), {asio::ip::address_v4::loopback(), 0});
  std::vector<tcp::socket> callers, callees;
  for (int i = 0; i < 3; ++i) {
    callers.emplace_back(loop()).connect(acceptor.local_endpoint());
    callees.push_back(acceptor.accept());
  }
  // The child has both ends of the last.
  const std::set<int> kept{callees[0].native_handle(), callees[1].native_handle(),
                           callees[2].native_handle(), callers[2].native_handle()};
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (int number = 3; number < *kept.rbegin(); ++number)
      if (!kept.contains(number)) close(number);
    close_range(*kept.rbegin() + 1, ~0U, 0);
    raise(SIGSTOP);
    _exit(0);
  }
  waitpid(child, nullptr, WUNTRACED);
  struct stat young{};
  fstat(callees[1].native_handle(), &young);
  EXPECT_THAT(end_connections(child, [&](ino_t each) { return each != young.st_ino; }),
              testing::ElementsAre(young.st_ino));
  for (int i = 0; i < 3; ++i)
    EXPECT_EQ(send(callees[i].native_handle(), "x", 1, MSG_NOSIGNAL), i == 0 ? -1 : 1) << i;
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace gangway::etcd
