// The racks of bench/control_plane/run.py. Registers the hosts, prints "ready", and then serves.
// For each line of input it says what the hosts have been asked since the last one. Of the hosts
// outside the first tenth of the racks, 1% are silent.
#include <CLI/CLI.hpp>

#include <iostream>

#include "base/pool.h"
#include "support/simulated_racks.h"

namespace gangway {
namespace {

constexpr int kHostsPerRack = 32;
constexpr int kGuestsPerHost = 20;
constexpr int kRoomPerHost = 25;
constexpr uint64_t kGuestMemory = 8 * kGiB;

// With the needs that a host finds for what virt-install makes. Each pod of racks has its own
// filer.
void start_domains(SimulatedRacks& racks, const std::string& host, int pod, uint64_t& number) {
  const std::string filer = fmt::format("/srv/pod-{}", pod);
  for (int i = 1; i <= kGuestsPerHost; ++i) {
    const std::string name = fmt::format("{}-g{:02}", host, i);
    const std::string disk = fmt::format("write {}/{}.qcow2", filer, name);
    const std::vector<std::string> needs{"bridge br0",
                                         "cpu kvm x86_64 EPYC " + std::string(400, 'x'),
                                         "file /usr/bin/qemu-system-x86_64",
                                         "machine kvm x86_64 pc-q35-7.2",
                                         "storage 5d41402abc4b2a76 " + filer,
                                         "run /usr/bin/qemu-system-x86_64",
                                         disk,
                                         fmt::format("alone {:08x} {}", ++number, disk)};
    racks.start_domain(host, name, number, kGuestMemory)
        .mutable_libvirt()
        ->mutable_needs()
        ->Add(needs.begin(), needs.end());
  }
}

Task<> serve(Path certs, std::string ip, int count, int pods) {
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
  racks.only_moves_change_domains = true;
  const auto pod_of = [&](const std::string& host) { return std::stoi(host.substr(1)) % pods; };
  racks.complete_answer = [&](const proto::AskLibvirt& question, proto::LibvirtAnswer& answer) {
    for (int i = 0; i < question.needs_size(); ++i) {
      const size_t at = question.needs(i).find("/pod-");
      if (at != std::string::npos &&
          std::stoi(question.needs(i).substr(at + 5)) != pod_of(answer.host()))
        (*answer.mutable_lacks())[i] = "has no such storage";
    }
  };
  uint64_t domains = 0;
  std::vector<std::string> hosts;
  for (int i = 1; i <= count; ++i) {
    const std::string rack = fmt::format("r{:03}", i);
    co_await racks.add_rack(rack, kHostsPerRack, kRoomPerHost * kGuestMemory,
                            /*with_libvirt=*/true);
    for (int k = 1; k <= kHostsPerRack; ++k) {
      const std::string& host = hosts.emplace_back(fmt::format("{}-h{:02}", rack, k));
      start_domains(racks, host, pod_of(host), domains);
      if (i > count / 10 && hosts.size() % 100 == 7) racks.set_away(host, true);
    }
  }
  racks.confirm_terms(10s, 400ms);  // as rack/uplink.cc does
  fmt::print("ready\n");
  std::fflush(stdout);
  for (std::string line; co_await blocking().run([&] { return !!std::getline(std::cin, line); });) {
    size_t asked = 0, needs = 0, lists = 0;
    for (const std::string& host : hosts) {
      SimulatedRacks::Libvirt& libvirt = racks.libvirt(host);
      asked += libvirt.needs > 0;
      needs += std::exchange(libvirt.needs, 0);
      lists += std::exchange(libvirt.lists, 0);
    }
    fmt::print("{} needs put to {} hosts, {} inventories fetched\n", needs, asked, lists);
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace gangway

int main(int argc, char** argv) {
  CLI::App app("Simulated racks for a real coordinator");
  std::string certs;
  std::string ip;
  int count = 0;
  int pods = 1;
  app.add_option("certs", certs, "The authority's directory")->required();
  app.add_option("ip", ip, "Where the control hosts are, and the racks will be")->required();
  app.add_option("racks", count)->required();
  app.add_option("pods", pods, "Groups of racks that share storage")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  gangway::run([&] { return gangway::serve(certs, ip, count, pods); });
}
