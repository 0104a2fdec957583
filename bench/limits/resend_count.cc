// Measures the CPU that the count of resends takes at each host of a rack, over loopback. Each host
// is a process, and has its own record and its neighbour's. No source is asked.
//
//   bench-resend-count HOSTS PAGES_OF_EACH
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <random>

#include "ca/authority.h"
#include "dedup/resend_count.h"
#include "processes.h"

namespace gangway {
namespace {

constexpr size_t kPagesInFrame = 200;

// Each host has resent one page.
void add_frames_of(size_t host, size_t pages, dedup::CoreTransferLog& record) {
  std::mt19937_64 random(host);
  std::vector<page::Fingerprint> fingerprints(kPagesInFrame);
  for (size_t done = 0; done < pages; done += kPagesInFrame) {
    std::ranges::generate(fingerprints, std::ref(random));
    record.add({random(), vault::Origin::kCore, dedup::share_fingerprints(fingerprints)});
  }
  record.add({random(), vault::Origin::kCore, dedup::share_fingerprints({fingerprints[0]})});
}

struct Host {
  Host(const net::TlsFiles& files, const proto::RackView& view, int number, size_t pages)
      : credentials(files),
        network(credentials, view.hosts(number).address(), 60s),
        peers(network, view, changed) {
    add_frames_of(number, pages, record);
    add_frames_of((number + 1) % view.hosts_size(), pages, record);
    net::Router& router = network.router();
    router.on<proto::ListCoreTransfers>(
        net::Allow::kOwnRack,
        [this](auto& list, auto&) -> Task<proto::CoreTransfers> { co_return record.list(list); });
    router.on<proto::ListPart>(net::Allow::kOwnRack,
                               [this](auto& list, auto&) { return record.list_part(list); });
    router.on<proto::CountPart>(
        net::Allow::kOwnRack, [this](auto& part, auto&) { return dedup::count_part(peers, part); });
    network.listen();
  }

  net::Credentials credentials;
  net::Network network;
  CondVar changed;
  dedup::RackPeers peers;
  dedup::CoreTransferLog record;
};

double loop_seconds(pid_t process) {
  return std::stod(read_file(fmt::format("/proc/{}/schedstat", process))) / 1e9;
}

// The first count makes the connections.
Task<> measure(Host& leader, const std::vector<pid_t>& processes) {
  ledger::Client ledger(leader.network, {"127.0.0.1:1"});  // it is never called
  rack::Member member(leader.network, ledger, [] { return proto::HostHealth(); });
  const auto count = [&] { return dedup::count_resends(member, leader.peers, leader.record, {}); };
  while (co_await try_await(count())) co_await sleep(100ms);
  const auto mean = [&](auto seconds) {
    double sum = 0;
    for (const pid_t each : processes) sum += seconds(each);
    return sum / static_cast<double>(processes.size());
  };
  for (int run = 0; run < 3; ++run) {
    const double all = mean(cpu_seconds), loop = mean(loop_seconds), own = loop_seconds(getpid());
    const Time began = now();
    const proto::ResendCount result = co_await count();
    fmt::print(
        "{} resent, in {:.2f} s. CPU s of a host: {:.3f}; its loop: {:.3f}; the leader's: {:.3f}\n",
        result.resent().begin()->second, to_seconds(now() - began), mean(cpu_seconds) - all,
        mean(loop_seconds) - loop, loop_seconds(getpid()) - own);
  }
}

}  // namespace
}  // namespace gangway

int main(int argc, char** argv) {
  using namespace gangway;
  if (argc != 3) return fmt::print(stderr, "usage: bench-resend-count HOSTS PAGES_OF_EACH\n"), 2;
  const Path directory =
      std::filesystem::temp_directory_path() / fmt::format("gangway-count-{}", getpid());
  const auto authority = ca::Authority::create(directory);
  proto::RackView view;
  std::vector<net::TlsFiles> files;
  for (int number = 0; number < std::stoi(argv[1]); ++number) {
    proto::RackView::Host& host = *view.add_hosts();
    host.set_name(fmt::format("h{}", number));
    host.set_address(address(getpid(), 1 + number));
    files.push_back(authority.issue({host.name(), net::Identity::Role::kHost, "rack"}));
  }
  std::vector<pid_t> processes{getpid()};
  int number = view.hosts_size() - 1;
  for (; number > 0 && processes.emplace_back(fork()) != 0; --number) continue;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  Host host(files[number], view, number, std::stoull(argv[2]));
  run([&] { return number == 0 ? measure(host, processes) : sleep(10min); });
  std::filesystem::remove_all(directory);
  std::fflush(stdout);
  _exit(0);  // a Network must outlive the loop
}
