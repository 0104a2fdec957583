// Measures the CPU that grants take at the two leaders and at the senders, over loopback. No pages
// are sent: each frame counts as delivered a millisecond after its grant.
//
//   bench-grants GBPS HOSTS [DELIVERY_MS]
//
// With DELIVERY_MS, each move has two offers open, as on a full uplink, and its bytes take that
// long. The other rack then has twice the cap, as where two racks drain into four.
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "ca/authority.h"
#include "processes.h"
#include "rack/pacer.h"
#include "support/memory_ledger.h"

namespace gangway {
namespace {

constexpr int kMovesOfHost = 2;
constexpr int kLanes = 4;
constexpr Duration kMeasured = 5s;

struct Site {
  pid_t parent = getpid();
  Path directory =
      std::filesystem::temp_directory_path() / fmt::format("gangway-grants-{}", parent);
  std::map<std::string, net::TlsFiles> files;  // by name, whose first letter is its rack

  std::string address_of(const std::string& name) const {
    return address(parent, 1 + std::distance(files.begin(), files.find(name)));
  }
};

struct Daemon {
  Daemon(const Site& site, const std::string& name)
      : credentials(site.files.at(name)), network(credentials, site.address_of(name), 20s) {
    network.listen();
  }
  net::Credentials credentials;
  net::Network network;
};

struct Host : Daemon {
  Host(const Site& site, const std::string& name)
      : Daemon(site, name), ledger(network, {site.address_of("ledger")}) {
    spawn(name, member.run());
  }
  ledger::Client ledger;
  rack::Member member{network, ledger, [] { return proto::HostHealth(); }};
};

pid_t start_leader(const Site& site, const std::string& name) {
  if (const pid_t child = fork(); child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  run([&]() -> Task<> {
    const Host host(site, name);
    co_await sleep(10min);
  });
  _exit(0);
}

Task<> tell_cap(net::Network& network, proto::LeaderRecord leader, uint64_t cap) {
  proto::SyncRack request;
  request.set_cap_bits_per_second(cap);
  request.add_senders("a");
  const net::ConnectionPtr connection = co_await network.dial(leader.host(), leader.address());
  for (;; co_await sleep(250ms)) co_await connection->call<proto::RackReport>(request);
}

Task<> send_on_lane(std::shared_ptr<rack::Pacer> pacer, uint64_t& sent) {
  for (;;) {
    const size_t bytes = co_await pacer->acquire(kMiB);
    co_await sleep(1ms);
    pacer->delivered(bytes, 0, bytes / 100);
    sent += bytes;
  }
}

Task<> send_offers(std::shared_ptr<rack::Pacer> pacer, Duration delivery, uint64_t& sent) {
  const auto send = [&](size_t wanted) -> Task<> {
    for (size_t bytes = 0; wanted > 0; wanted -= bytes) {
      sent += bytes = co_await pacer->acquire(wanted);
      spawn("delivering", [=]() -> Task<> {
        co_await sleep(delivery);
        pacer->delivered(bytes, 0, bytes / 100);
      });
    }
  };
  for (;; co_await sleep(delivery)) {
    co_await send(12 * kKiB);
    co_await sleep(15ms);  // the claims
    for (int pull = 0; pull < 3; ++pull, co_await sleep(2ms)) co_await send(430 * kKiB);
  }
}

Task<> measure(const Site& site, uint64_t cap, int hosts, std::optional<Duration> delivery,
               std::array<pid_t, 2> leaders) {
  Daemon control(site, "ledger");
  MemoryLedger ledger(control.network.router());
  for (const char* rack : {"a", "b"}) {
    while (ledger.leaders[rack].term() == 0) co_await sleep(10ms);
    spawn("telling the cap", tell_cap(control.network, ledger.leaders[rack].record(),
                                      delivery && *rack == 'b' ? 2 * cap : cap));
  }
  uint64_t sent = 0;
  std::list<Host> senders;
  for (int host = 1; host <= hosts; ++host) {
    rack::Member& member = senders.emplace_back(site, fmt::format("a{}", host)).member;
    for (int move = 0; move < kMovesOfHost; ++move) {
      const auto pacer = std::make_shared<rack::Pacer>(member, "b");
      for (int lane = 0; lane < (delivery ? 2 : kLanes); ++lane)
        spawn("sending",
              delivery ? send_offers(pacer, *delivery, sent) : send_on_lane(pacer, sent));
    }
  }
  co_await sleep(3s);
  const auto counters = [&] {
    return std::array{8e-9 * sent, cpu_seconds(leaders[0]), cpu_seconds(leaders[1]),
                      cpu_seconds(0)};
  };
  const std::array before = counters();
  co_await sleep(kMeasured);
  const auto rate = [&](size_t i) { return (counters()[i] - before[i]) / to_seconds(kMeasured); };
  fmt::print(
      "{:.2f} Gbps; cores: {:.2f} at the source's leader, {:.2f} at the other, {:.2f} at all "
      "senders\n",
      rate(0), rate(1), rate(2), rate(3));
  std::fflush(stdout);
  std::filesystem::remove_all(site.directory);
  _exit(0);  // the senders never end
}

}  // namespace
}  // namespace gangway

int main(int argc, char** argv) {
  using namespace gangway;
  if (argc != 3 && argc != 4)
    return fmt::print(stderr, "usage: bench-grants GBPS HOSTS [DELIVERY_MS]\n"), 2;
  const auto delivery =
      argc == 4 ? std::optional<Duration>(std::stoi(argv[3]) * 1ms) : std::nullopt;
  const uint64_t cap = std::stod(argv[1]) * 1e9;
  const int hosts = std::stoi(argv[2]);
  spdlog::set_level(spdlog::level::err);
  Site site;
  const auto authority = ca::Authority::create(site.directory);
  site.files["ledger"] = authority.issue({"ledger", net::Identity::Role::kControl});
  site.files["b0"] = authority.issue({"b0", net::Identity::Role::kHost, "b"});
  for (int host = 0; host <= hosts; ++host) {
    const std::string name = fmt::format("a{}", host);
    site.files[name] = authority.issue({name, net::Identity::Role::kHost, "a"});
  }
  const std::array leaders{start_leader(site, "a0"), start_leader(site, "b0")};
  run([&] { return measure(site, cap, hosts, delivery, leaders); });
}
