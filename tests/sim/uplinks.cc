// Cases about the cap alone. The hosts run only their membership of a rack, and senders that
// always have more to send. So whatever an uplink does not carry is lost by the grants.
#include <spdlog/spdlog.h>

#include <ranges>

#include "ledger/rules/reserve.h"
#include "proto/doctor.pb.h"
#include "rack/pacer.h"
#include "sim/cases.h"
#include "sim/cluster.h"
#include "sim/fakes/wire.h"
#include "support/memory_ledger.h"

namespace gangway::sim {
namespace {

constexpr Duration kTimeout = 2s;
constexpr int kMovesOfHost = 2;
constexpr int kLanes = 2;
constexpr int kFramesOnLane = 3;

// Rack "a" sends to the others.
struct Site {
  uint64_t cap = 0;
  int hosts_in_rack = 4;
  bool moves_rest = false;  // for half of the time, as when they wait for their destinations
  bool moves_outwait_silence = false;
  std::vector<std::string> destinations;
  MemoryLedger* ledger = nullptr;
  std::map<std::string, rack::Member*> members;
  std::map<std::string, uint64_t> kept_caps;  // by rack, as its leader has reported
};
auto& site = *new Site;

std::string host_name(const std::string& rack, uint64_t host) {
  return rack + std::to_string(host);
}

void be_patient(net::Connection& connection) {
  connection.expect_congestion();
  connection.set_patient(true);
  connection.outwait_silence(site.moves_outwait_silence);
}

Task<> send_one_move(rack::Member& member, std::string rack) {
  const std::string host = host_name(rack, world().below(site.hosts_in_rack));
  std::vector<net::ConnectionPtr> lanes;
  while (lanes.size() < kLanes)
    lanes.push_back(co_await rack::Pacer::dial(member, rack, host, host));
  rack::Pacer::attach(member, *lanes[0]);
  for (const net::ConnectionPtr& lane : lanes) {
    be_patient(*lane);
    lanes[0]->add_lane(lane);
  }
  const Buffer frame(std::min<size_t>(site.cap / 8 / 100, kMiB));
  Time rests_from = now(), rests_until = now();
  TaskGroup frames;
  for (int i = 0; i < kLanes * kFramesOnLane; ++i) {
    frames.start([&, i]() -> Task<> {
      for (;;) {
        co_await sleep(world().between(0ms, 5ms));
        if (site.moves_rest && now() >= rests_until) {
          rests_from = now() + world().between(20ms, 300ms);
          rests_until = rests_from + world().between(20ms, 300ms);
        }
        if (site.moves_rest && now() >= rests_from) co_await sleep(rests_until - now());
        co_await lanes[i % kLanes]->call_with<proto::Done>(proto::TestPacket(), frame, 24h);
      }
    });
  }
  co_await frames.join();
}

std::string destination_of(const std::string& host, int move) {
  return site
      .destinations[(kMovesOfHost * std::stoi(host.substr(1)) + move) % site.destinations.size()];
}

Task<> run_host(Machine& machine) {
  net::Credentials credentials({});
  net::Network network(credentials, machine.name, kTimeout);
  ledger::Client ledger(network, {"control"});
  rack::Member member(network, ledger, [] { return proto::HostHealth(); });
  site.members[machine.name] = &member;
  network.router().on<proto::TestPacket>(net::Allow::kHosts,
                                         [](auto&, net::Call& call) -> Task<proto::Done> {
                                           be_patient(*call.connection);
                                           co_return proto::Done();
                                         });
  network.listen();
  for (int move = 0; machine.rack == "a" && move < kMovesOfHost; ++move) {
    spawn("sending", [&member, move]() -> Task<> {
      co_await member.changed().until([&] { return member.is_in_drain(); });
      for (;; co_await sleep(200ms))
        co_await try_await(send_one_move(member, destination_of(member.name(), move)));
    });
  }
  co_await member.run();
}

Task<> tell_cap(net::Network& network, std::string rack) {
  proto::SyncRack request;
  request.set_cap_bits_per_second(site.cap);
  request.set_reserve_bytes_per_second(ledger::reserve_for(site.hosts_in_rack));
  request.add_senders("a");
  proto::Gang& gang = *request.add_gangs() = site.ledger->gangs["drain"];
  gang.set_id("drain");
  gang.set_fingerprint_bytes(8);
  const std::string leader = site.ledger->leaders[rack].record().host();
  if (leader.empty()) co_return;
  const net::ConnectionPtr connection = co_await network.shared(leader, leader);
  const auto report = co_await connection->call<proto::RackReport>(request);
  if (report.hosts_complete() && !report.exceeds_cap())
    site.kept_caps[rack] = request.cap_bits_per_second();
}

Task<> run_control_host(Machine& machine) {
  net::Credentials credentials({});
  net::Network network(credentials, machine.name, kTimeout);
  MemoryLedger ledger(network.router());
  site.ledger = &ledger;
  ledger.open_gangs.insert("drain");
  network.listen();
  std::set<std::string> racks{site.destinations.begin(), site.destinations.end()};
  racks.insert("a");
  for (;; co_await sleep(250ms)) {
    for (const std::string& rack : racks)
      spawn("telling", [&, rack]() -> Task<> { co_await try_await(tell_cap(network, rack)); });
  }
}

void start(Machine& machine) {
  if (machine.daemon != nullptr) return;
  machine.daemon = new Process(machine);
  world().at(now(), machine.daemon, [&machine] {
    spawn("the daemon", machine.rack.empty() ? run_control_host(machine) : run_host(machine));
  });
}

// On a long path a message takes 1 to 10 ms, as between busy virtual machines.
void build_site(uint64_t seed, uint64_t cap, size_t destinations, bool has_long_paths) {
  world().random.seed(seed);
  site.cap = cap;
  site.destinations = {"b", "c", "d", "e"};
  site.destinations.resize(std::max<size_t>(destinations, 2));
  std::vector<std::string> racks = site.destinations;
  racks.insert(racks.begin(), "a");
  site.destinations.resize(destinations);
  enforce_cap(cap);
  add_machine("control", "");
  for (const std::string& rack : racks) {
    for (int host = 0; host < site.hosts_in_rack; ++host) add_machine(host_name(rack, host), rack);
  }
  for (Machine& machine : world().machines) {
    if (has_long_paths) machine.slowness = proto::SLOW_LINK;
    start(machine);
  }
  require(
      world().run_until([] { return site.members["a0"] && site.members["a0"]->is_in_drain(); }, 5s),
      "the racks elect no leaders");
}

// Returns the seconds of the cap that went unused.
double lost_in(Duration duration) {
  const uint64_t before = bytes_out_of("a");
  world().run_for(duration);
  return to_seconds(duration) - 8.0 * (bytes_out_of("a") - before) / site.cap;
}

Machine& leader_of(const std::string& rack) {
  return machine_named(site.ledger->leaders[rack].record().host());
}

void kill_and_restart(Machine& machine) {
  kill_daemon(machine);
  world().after(500ms, nullptr, [&machine] { start(machine); });
}

void freeze(Machine& machine, Duration duration) {
  Process* process = machine.daemon;
  if (process == nullptr || std::exchange(process->stopped, true)) return;
  world().after(duration, nullptr, [process] { world().resume(*process); });
}

void resign(Machine& machine) {
  world().at(now(), machine.daemon, [member = site.members[machine.name]] {
    member->set_slowness(proto::SLOW_CORES);
    spawn("recovering", [member]() -> Task<> {
      co_await sleep(1s);
      member->set_slowness(proto::NOT_SLOW);
    });
  });
}

}  // namespace

void fill_an_uplink(uint64_t seed) {
  const uint64_t cap = std::array{200e6, 1200e6, 4700e6}[seed % 3];
  const bool has_long_paths = seed / 3 % 2 == 1;
  site.moves_rest = seed > 12;
  build_site(seed, cap, 1 + seed / 6 % 2, has_long_paths);
  const double at_start = lost_in(1s);
  const double used = 1 - lost_in(4s) / 4;
  spdlog::info(
      "result: {}, {} paths, into {} racks{}: {:.2f} s lost at the start, then {:.1f}% used",
      format_bit_rate(cap), has_long_paths ? "long" : "short", site.destinations.size(),
      site.moves_rest ? ", with rests" : "", at_start, 100 * used);
  require(at_start < (has_long_paths ? 0.35 : 0.1), "the first second lost {:.2f} s", at_start);
  require(used > (has_long_paths ? 0.955 : 0.98) - (site.moves_rest ? 0.05 : 0),
          "only {:.1f}% of the cap was used", 100 * used);
  note("an uplink was filled");
}

void replace_a_leader(uint64_t seed) {
  struct Fault {
    const char* what;
    double may_cost;  // seconds of the cap
    void (*strike)(Machine&);
  };
  constexpr std::array kFaults = {
      Fault{"resigns", 1, resign},
      Fault{"is killed", 2.5, kill_and_restart},
      Fault{"is frozen for 5 s", 3.5, [](Machine& machine) { freeze(machine, 5s); }},
      Fault{"is cut off for good", 5, [](Machine& machine) { machine.side = 1; }},
      Fault{"is killed, and so is the next", 5,
            [](Machine& machine) {
              kill_and_restart(machine);
              world().after(5s, nullptr, [&machine] { kill_and_restart(leader_of(machine.rack)); });
            }},
  };
  constexpr Duration kWatched = 70s;  // no room is left for longer
  const Fault& fault = kFaults[seed % kFaults.size()];
  const std::string rack = seed / kFaults.size() % 2 == 0 ? "a" : "b";
  build_site(seed, 100e6, 1, /*has_long_paths=*/seed > 10);
  world().run_for(3s);
  const double usual = lost_in(5s) * (kWatched / 5s);
  const int64_t term = site.ledger->leaders[rack].term();
  fault.strike(leader_of(rack));
  const double cost = lost_in(kWatched) - usual;
  spdlog::info("result: the leader of {} {}: {:.1f} s lost", rack, fault.what, cost);
  require(site.ledger->leaders[rack].term() > term, "the leader was not replaced");
  require(cost < fault.may_cost, "a leader that {} cost {:.1f} s of the cap", fault.what, cost);
  note("a change of leader was timed");
}

// Each of the 32 holders has a limit in the ledger, and the next leader leaves room for them all
// until they declare. One of them is cut off, and never does.
void replace_the_leader_of_a_full_rack(uint64_t seed) {
  const std::string rack = seed % 2 == 0 ? "a" : "b";
  const bool is_killed = seed / 2 % 2 == 0;
  site.hosts_in_rack = 32;
  build_site(seed, seed > 4 ? 5e9 : 1e9, 4, /*has_long_paths=*/true);
  world().run_for(2s);
  const double usual = lost_in(2s) / 2;
  Machine& leader = leader_of(rack);
  const int64_t term = site.ledger->leaders[rack].term();
  is_killed ? kill_and_restart(leader) : void(leader.side = 1);
  machine_named(leader.name == "a7" ? "a8" : "a7").side = 2;
  const double cost = lost_in(5s) - 5 * usual;
  const double room = lost_in(3s) / 3 - usual;  // it is left for 65 s
  spdlog::info("result: the leader of {} is {}: {:.1f} s lost, and then {:.1f}% of the cap", rack,
               is_killed ? "killed" : "cut off", cost, 100 * room);
  require(site.ledger->leaders[rack].term() > term, "the leader was not replaced");
  require(cost < (is_killed ? 2.5 : 3.5), "a change of leader cost {:.1f} s of the cap", cost);
  require(room < 0.06, "the new leader leaves {:.1f}% of the cap free", 100 * room);
  note("a change of leader was timed");
}

// Only the cap's audit judges this.
void strand_bytes_between_leaders(uint64_t seed) {
  build_site(seed, 40e6, 1 + seed % 2, /*has_long_paths=*/seed % 4 == 0);
  world().run_for(2s);
  const Time mended = now() + world().between(1s, 25s);
  for (int host = 0; host < 2; ++host) {
    Machine& stuck = machine_named(host_name("a", world().below(site.hosts_in_rack)));
    stuck.link_is_crowded_until = mended;
    if (world().one_in(4)) continue;
    world().after(world().between(300ms, 1s), nullptr, [&stuck] { freeze(stuck, 40s); });
  }
  for (uint64_t changes = 1 + world().below(4); changes > 0; --changes) {
    world().after(world().between(0s, mended - now()), nullptr, [] {
      Machine& leader = leader_of(world().one_in(2) ? "a" : "b");
      if (leader.daemon == nullptr) return;
      const uint64_t kind = world().below(3);
      kind == 0 ? resign(leader) : kind == 1 ? kill_and_restart(leader) : freeze(leader, 6s);
    });
  }
  world().run_for(45s);
  require(lost_in(5s) < 3, "the uplink has not recovered");
  note("bytes were stranded between leaders");
}

// The leader's own moves fill the uplink as the others' path mends. They have long had the room of
// the bytes that wait in those sockets. Only the cap's audit judges this.
void mend_a_path_into_a_full_uplink(uint64_t seed) {
  site.moves_outwait_silence = true;
  build_site(seed, 200e6, 1, /*has_long_paths=*/false);
  world().run_for(2s);
  const auto route = [](std::set<std::string> lost_racks) {
    for (Machine& machine : world().machines) {
      if (machine.rack == "a" && &machine != &leader_of("a")) machine.lost_racks = lost_racks;
    }
  };
  route({"b"});
  world().run_for(world().between(6s, 8s));
  require(lost_in(1s) < 0.1, "silent moves keep others from the uplink");
  route({});
  world().run_for(4s);
  require(lost_in(1s) < 0.2, "the uplink has not recovered");
  note("a path mended into a full uplink");
}

// The audit takes up the lower cap at the instant at which `set-cap` would reply. A receiver may be
// frozen meanwhile, so that the old grants' bytes wait in their sockets.
void lower_the_cap_of_a_full_uplink(uint64_t seed) {
  constexpr uint64_t kLowCap = 8'000'000;
  build_site(seed, 1200e6, 1, /*has_long_paths=*/seed % 2 == 0);
  world().run_for(world().between(1s, 2s));
  if (seed % 3 == 0) freeze(machine_named(leader_of("b").name == "b0" ? "b1" : "b0"), 1s);
  site.cap = kLowCap;
  const auto is_kept = [] {
    return site.kept_caps["a"] == kLowCap && site.kept_caps["b"] == kLowCap;
  };
  require(world().run_until(is_kept, 10s), "the leaders never say that they keep the lower cap");
  enforce_cap(kLowCap);
  world().run_for(3s);
  require(lost_in(2s) < 1, "the uplink has not recovered");
  note("a lowered cap was kept");
}

}  // namespace gangway::sim
