// The racks of bench/control_plane/run.py. Fills the store, prints "ready", and then serves until
// it is killed.
#include <CLI/CLI.hpp>

#include "support/simulated_racks.h"

namespace gangway {
namespace {

constexpr int kHostsPerRack = 32;
constexpr int kGuestsPerHost = 20;
constexpr int kRoomPerHost = 25;
constexpr uint64_t kGuestMemory = 8 * kGiB;

Task<> serve(Path certs, std::string ip, int count) {
  SimulatedRacks::Settings settings{.ip = ip, .first_port = 10000};
  etcd::Members members;
  for (int i = 1; i <= 3; ++i) {
    settings.control_addresses.push_back(fmt::format("{}:{}", ip, 7420 + i));
    members[fmt::format("control-{}", i)] = fmt::format("{}:{}", ip, 7300 + 10 * i);
  }
  const ca::Authority authority(certs);
  net::Credentials credentials(authority.issue({"filler", net::Identity::Role::kControl}));
  etcd::Client etcd(credentials, members);
  SimulatedRacks racks(authority, etcd, settings);
  for (int i = 1; i <= count; ++i) {
    const std::string rack = fmt::format("r{:03}", i);
    co_await racks.add_rack(rack, kHostsPerRack, kRoomPerHost * kGuestMemory);
    co_await racks.add_guests(rack, kGuestsPerHost, kGuestMemory);
  }
  racks.confirm_terms(10s, 400ms);  // as rack/uplink.cc does
  fmt::print("ready\n");
  std::fflush(stdout);
  for (;;) co_await sleep(1h);
}

}  // namespace
}  // namespace gangway

int main(int argc, char** argv) {
  CLI::App app("Simulated racks for a real coordinator");
  std::string certs;
  std::string ip;
  int count = 0;
  app.add_option("certs", certs, "The authority's directory")->required();
  app.add_option("ip", ip, "Where the control hosts are, and the racks will be")->required();
  app.add_option("racks", count)->required();
  CLI11_PARSE(app, argc, argv);
  gangway::run([&] { return gangway::serve(certs, ip, count); });
}
