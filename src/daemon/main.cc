#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <csignal>
#include <fstream>

#include "base/memory_limit.h"
#include "daemon/check.h"
#include "daemon/roles.h"

#include <boost/asio/signal_set.hpp>

// jemalloc's settings. Buffers of up to a megabyte are made on one thread and freed on another,
// thousands a second. What a drain used goes back to the guests within ten seconds. Each message
// borrows a buffer of TLS for a moment, which a thread's cache must be able to hold. For the last
// setting, see keep_freed_memory().
extern "C" const char* const malloc_conf =
    "narenas:2,background_thread:true,max_background_threads:1,tcache_max:163840,"
    "tcache_nslots_large:4,oversize_threshold:0";

namespace gangway::daemon {
namespace {

constexpr int kBadInput = 2;

struct Options {
  std::string config;
  bool check = false;
  bool store = false;
  bool leave = false;
  std::vector<std::string> abandon;
  std::optional<std::string> remove;
};

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// This process has guests' memory and the vault's keys. The kernel ignores a limit on the size of a
// core that it pipes to a program such as systemd-coredump.
void keep_memory_out_of_cores() { std::ofstream("/proc/self/coredump_filter") << 0; }

// There is no orderly shutdown. Guests are separate processes, and all of the daemon's promises
// must hold after a crash anyway.
Task<> exit_when_asked() {
  asio::signal_set signals(loop(), SIGTERM, SIGINT);
  const int signal = co_await signals.async_wait(asio::use_awaitable);
  spdlog::info("stopping on SIG{}", sigabbrev_np(signal));
  std::_Exit(0);
}

Task<> play_role(const Config& config, const Options& options) {
  if (const auto* host = std::get_if<ControlHostConfig>(&config.role)) {
    if (options.leave) throw Error(Error::kInvalid, "a control host has no domains to give up");
    if (options.remove) return remove_from_store(config, *host, *options.remove);
    return options.store ? run_store(config, *host, options.abandon)
                         : run_control_host(config, *host);
  }
  if (options.store) {
    throw Error(Error::kInvalid, "{} has no [store]: only control hosts run it", options.config);
  }
  const auto& host = std::get<GuestHostConfig>(config.role);
  return options.leave ? leave_cluster(config, host) : run_guest_host(config, host);
}

void serve(const Options& options) {
  const Config config = read_config(options.config);
  if (options.check) {
    check_references(options.config, config);
    return fmt::print("{} is valid.\n", options.config);
  }
  start_logging(config.log, config.name);
  spdlog::cfg::load_env_levels();
  raise_descriptor_limit();
  keep_memory_out_of_cores();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGHUP, SIG_IGN);
  spawn("waiting for signals", exit_when_asked());
  run([&] { return play_role(config, options); });
}

}  // namespace
}  // namespace gangway::daemon

int main(int argc, char** argv) {
  using namespace gangway;
  daemon::stand_in_if_asked({argv, static_cast<size_t>(argc)});
  keep_freed_memory();
  daemon::Options options;
  CLI::App app("Gangway's daemon: a guest host or a control host, as its configuration says.",
               "gangwayd");
  app.fallthrough();
  app.set_version_flag("--version", fmt::format("gangwayd {} (protocol {})", GANGWAY_VERSION,
                                                net::kProtocolVersion));
  app.add_option("--config", options.config, "The configuration")->required()->type_name("FILE");
  app.add_flag("--check", options.check, "Only check the configuration and the certificate");
  CLI::App* store = app.add_subcommand("store", "Run this control host's member of the store");
  store->callback([&] { options.store = true; });
  // --abandon brings back a store that waits for a lost member; that is not a gain that was
  // measured. It is off because a decision that only that member has is lost. Give it for one
  // start, once that member's disk cannot be brought back. See docs/store.md and
  // journal/bugs/dying-etcd-lets-an-old-disk-undo-a-write.md.
  store
      ->add_option("--abandon", options.abandon,
                   "Continue without this lost member, and without any decision that only it has")
      ->type_name("MEMBER");
  store->add_subcommand("remove", "Remove a member that store.members no longer names")
      ->add_option("MEMBER", options.remove, "Its name")
      ->required();
  app.add_subcommand("leave", "Check that no move is unsettled here, before Gangway is removed")
      ->callback([&] { options.leave = true; });
  app.footer("Stopping or restarting the daemon leaves its guests running.");

  try {
    app.parse(argc, argv);
    daemon::serve(options);
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : daemon::kBadInput;
  } catch (const std::exception& failure) {
    fmt::print(stderr, "gangwayd: {}\n", failure.what());
    const auto* error = dynamic_cast<const Error*>(&failure);
    // Threads of the pools may still be at work, so no destructor of a static may run.
    std::_Exit(error != nullptr && error->kind() == Error::kInvalid ? daemon::kBadInput : 1);
  }
}
