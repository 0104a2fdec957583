// Measures the CPU that calls between two daemons take, both ends together, over loopback.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "ca/authority.h"
#include "net/network.h"
#include "processes.h"
#include "proto/move.pb.h"

namespace gangway {
namespace {

constexpr Duration kTimeout = 20s;

// It answers with as many bytes as the request's number says.
Task<> serve(net::Network& network) {
  const Buffer bytes(kMiB);
  std::ranges::fill(bytes.span(), 1);
  network.router().on<proto::Pull>(net::Allow::kHosts,
                                   [&](auto& pull, net::Call& call) -> Task<proto::Pulled> {
                                     call.reply_payload = bytes.slice(0, pull.offer());
                                     co_return proto::Pulled();
                                   });
  network.listen();
  co_await sleep(10min);
}

Task<> measure(net::Network& network, pid_t server) {
  net::ConnectionPtr connection;
  while (co_await try_await(network.dial("server", address(getpid(), 1)), connection))
    co_await sleep(10ms);
  const auto time = [&](size_t calls, size_t at_once, size_t bytes) -> Task<> {
    proto::Pull pull;
    pull.set_offer(bytes);
    const double before = cpu_seconds(0) + cpu_seconds(server);
    co_await for_each_index(calls, at_once, [&](size_t) -> Task<> {
      co_await connection->bulk_lane().call_with<proto::Pulled>(pull, {}, kTimeout);
    });
    const double seconds = cpu_seconds(0) + cpu_seconds(server) - before;
    fmt::print("replies of {:7} bytes, {:2} at once: {:7.1f} us each\n", bytes, at_once,
               1e6 * seconds / calls);
  };
  co_await time(20'000, 1, 0);
  co_await time(100'000, 16, 0);
  co_await time(20'000, 16, 64 * kKiB);
  co_await time(3'000, 32, kMiB);
  co_await time(20'000, 1, 0);  // on a socket that has been with a worker
  kill(server, SIGKILL);
}

}  // namespace
}  // namespace gangway

int main() {
  using namespace gangway;
  const pid_t parent = getpid();
  const Path directory =
      std::filesystem::temp_directory_path() / fmt::format("gangway-calls-{}", parent);
  const auto authority = ca::Authority::create(directory);
  net::Credentials of_server(authority.issue({"server", net::Identity::Role::kHost, "rack"}));
  net::Credentials of_client(authority.issue({"client", net::Identity::Role::kHost, "rack"}));
  const pid_t server = fork();
  net::Network network(server == 0 ? of_server : of_client, address(parent, server == 0 ? 1 : 2),
                       kTimeout);
  run([&] { return server == 0 ? serve(network) : measure(network, server); });
  waitpid(server, nullptr, 0);
  std::filesystem::remove_all(directory);
  std::fflush(stdout);
  _exit(0);  // a Network must outlive the loop
}
