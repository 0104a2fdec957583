#include "agent/local_system.h"

#include "base/error.h"
#include "base/shutdown.h"

namespace gangway::agent {
namespace {

Path target_of(const Path& link) {
  std::error_code has_ended;
  return std::filesystem::read_symlink(link, has_ended);
}

bool is_of_this_host(const Path& process, const Path& root) {
  std::error_code has_none;
  return target_of(process / "ns/net") == target_of(root / "proc/self/ns/net") ||
         equivalent(process / "root/run/libvirt", root / "run/libvirt", has_none);
}

bool runs_a_guest(const Path& process, const Path& root) {
  const std::string program = target_of(process / "exe").filename();
  if (!program.starts_with("qemu-system-") && !program.starts_with("qemu-kvm")) return false;
  if (!is_of_this_host(process, root)) return false;
  try {
    // libvirt starts one with no machine, to learn what QEMU can do.
    constexpr std::string_view kProbe("\0-machine\0none", 14);
    return read_file(process / "cmdline").find(kProbe) == std::string::npos;
  } catch (const Error&) {
    return !target_of(process / "exe").empty();
  }
}

}  // namespace

void describe_system(proto::LastWork::Running& into, const Path& root) {
  std::error_code failure;
  for (std::filesystem::directory_iterator process(root / "proc", failure), end;
       !failure && process != end; process.increment(failure)) {
    if (!runs_a_guest(process->path(), root)) continue;
    into.set_qemu("process " + process->path().filename().string());
    into.set_qemus(into.qemus() + 1);
  }
  if (failure) throw Error(Error::kFailed, "listing processes: {}", failure.message());
  into.set_going_down(sign_of_shutdown(root));
}

}  // namespace gangway::agent
