// `gangwayd store` without the rest of the daemon, for StoreCluster.
//
//   test-supervisor DIRECTORY NAME BOOT_ID ABANDON MEMBER=ADDRESS...
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <csignal>

#include "etcd/supervisor/supervisor.h"

// Replaces the C library's. While a file has a sibling FILE.fatal, syncing it kills this process
// and its group.
extern "C" int fdatasync(int descriptor) {
  std::error_code unknown;
  const auto file =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), unknown);
  if (std::filesystem::exists(file.string() + ".fatal", unknown)) kill(0, SIGKILL);
  return syscall(SYS_fdatasync, descriptor);
}

int main(int argc, char** argv) {
  using namespace gangway;
  const Path directory = argv[1];
  const std::string name = argv[2];
  const Path certs = directory / "certs";
  etcd::SupervisorSettings settings{.name = name,
                                    .data_dir = directory / name,
                                    .tls = {certs / "ca.pem", certs / (name + ".pem"),
                                            certs / (name + ".key"), certs / "revoked.pem"},
                                    .boot_id = argv[3],
                                    .abandon = absl::StrSplit(argv[4], ',', absl::SkipEmpty())};
  if (const Path run_dir = directory / (name + ".run"); exists(run_dir)) settings.run_dir = run_dir;
  for (int i = 5; i < argc; ++i) {
    const std::pair<std::string, std::string> member = absl::StrSplit(argv[i], '=');
    settings.members.insert(member);
  }
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_pattern("%T.%e " + name + " %v");
  run([&] { return etcd::supervise(settings); });
}
