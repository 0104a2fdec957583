#include "agent/examination.h"

#include <absl/strings/match.h>
#include <linux/capability.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <fstream>

#include "agent/agent.h"
#include "agent/domains/move_hooks.h"
#include "agent/full_packets.h"
#include "agent/unmanaged_libvirt.h"
#include "guest/memory.h"
#include "guest/tracking/sweep.h"
#include "net/doctor_findings.h"

namespace gangway::agent {
namespace {

namespace fs = std::filesystem;
using net::problem;
using net::warning;

constexpr Duration kGrantWait = 20s;
constexpr double kImageShare = 0.3;  // of a guest's memory, as the coordinator expects

// The first column is a part of a doubt (guest/process/evidence.h).
constexpr std::pair<const char*, const char*> kCures[] = {
    {"track_writes", "Remove that key from the host's configuration, and restart gangwayd."},
    {"the kernel",
     "Boot Linux 6.7 or later. On Debian 12: apt install -t bookworm-backports linux-image-amd64."},
    {"hugetlbfs", "Give the guest ordinary memory, which gets transparent huge pages."},
    {"shared or backed",
     "Remove <memoryBacking> from the guest's definition, if it can do without."},
    {"may use nested", "Mount debugfs on its host, or load kvm_intel there with nested=0."},
    {"nested VMX", "Take vmx away from the guest's CPU, if it can do without."},
    {"", "Remove that device from the guest, if it can do without."},
};

proto::Finding full_read(const std::string& doubt) {
  const auto* cure =
      std::ranges::find_if(kCures, [&](auto& row) { return absl::StrContains(doubt, row.first); });
  return warning(
      "pause", "a pause will read all of the guest's memory: " + doubt,
      fmt::format("{} Or allow the longer pause, which a dry run predicts.", cure->second));
}

bool may_trace_others() {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return ::syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets[0].effective & CAP_TO_MASK(CAP_SYS_PTRACE)) != 0;
}

bool is_ptrace_disabled() {
  constexpr int kNoAttach = 3;
  int scope = 0;
  std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> scope;
  return scope == kNoAttach;
}

class Examination {
 public:
  explicit Examination(ExaminedParts parts) : parts_(parts) {}

  Task<proto::ExaminedHost> run(const proto::ExamineRack& question) {
    check_kernel();
    check_hooks();
    check_disk();
    if (parts_.domains != nullptr) check_run_dir();
    if (auto finding = net::check_certificate(member_.network().credentials())) add(*finding);
    TaskGroup checks;
    checks.start(check_libvirt());
    checks.start(check_guests());
    checks.start(check_neighbours());
    checks.start(check_other_racks(question));
    co_await checks.join();
    co_return std::move(answer_);
  }

 private:
  // Guests of which the same is true share a finding, since the answer crosses the uplink.
  proto::Finding& add(proto::Finding finding) {
    for (proto::Finding& earlier : *answer_.mutable_findings()) {
      if (earlier.text() == finding.text()) return earlier;
    }
    return *answer_.add_findings() = std::move(finding);
  }

  void check_kernel() {
    utsname system{};
    ::uname(&system);
    answer_.mutable_platform()->set_kernel(system.release);
    if (!settings_.guests.track_writes) {
      add(full_read("guests.track_writes is false on its host"));
    } else if (const guest::Doubt& doubt = guest::probe_tracking()) {
      add(full_read(*doubt));
    }
    if (is_ptrace_disabled()) {
      add(problem("kernel", "kernel.yama.ptrace_scope is 3, so guests' memory cannot be read",
                  "Set it to 2 or less in /etc/sysctl.d. That takes effect only after a reboot."));
    } else if (parts_.domains != nullptr && !may_trace_others()) {
      add(problem("kernel", "gangwayd lacks CAP_SYS_PTRACE, so it cannot read domains' memory",
                  "Run it as root, under the package's gangwayd.service."));
    }
  }

  void check_hooks() {
    for (const auto& command : {settings_.hooks.before_move, settings_.hooks.after_move}) {
      if (command.empty() || can_run(command[0])) continue;
      add(problem("hooks", fmt::format("the hook {} cannot be run", command[0]),
                  "Install it and make it executable, or remove it from [hooks]."));
    }
  }

  void check_run_dir() {
    struct statfs found{};
    if (::statfs(settings_.run_dir.c_str(), &found) != 0 || found.f_type == TMPFS_MAGIC) return;
    add(problem("disk", "run_dir is not a tmpfs, so a domain's pause may wait for a disk",
                "Set run_dir = \"/run/gangway\" when no drain is open, and restart gangwayd."));
  }

  void check_disk() {
    uint64_t room = settings_.memory_bytes;
    for (const auto& local_guest : parts_.guests.all())
      room -= std::min(room, local_guest->definition().memory_bytes());
    const double needed = 2 * kImageShare * room;  // it mirrors a neighbour too
    if (parts_.vault.free_bytes() >= needed) return;
    add(warning("disk",
                fmt::format("data_dir has {} free, and to fill this host may take {}",
                            format_bytes(parts_.vault.free_bytes()), format_bytes(needed)),
                "Free some space, or guests will go to other hosts."));
  }

  Task<> check_libvirt() {
    if (parts_.domains != nullptr) co_return co_await parts_.domains->examine(answer_);
    if (list_unmanaged_domains(parts_.settings.unmanaged_libvirt).inventory().domains().empty())
      co_return;
    add(problem("libvirt", "libvirt runs domains here, and a drain could not move them",
                "Set guests.libvirt_uri = \"qemu:///system\", and restart gangwayd."));
  }

  Task<> check_guests() {
    for (const auto& local_guest : parts_.guests.running()) {
      guest::Doubt doubt;
      const auto error = co_await try_await(blocking().run([&] {
        const PageNumber first = 0;
        guest::read_resident(local_guest->memory(), {&first, 1}, Buffer(kPageSize).span());
        doubt = local_guest->memory().inspect();
      }));
      if (!local_guest->vmm().is_alive()) continue;
      if (error) {
        add(problem(
                "kernel", fmt::format("a guest's memory cannot be read: {}", error->what()),
                "Let gangwayd trace QEMU. The audit log shows what AppArmor or SELinux denies."))
            .add_guests(local_guest->name());
      } else if (doubt) {
        add(full_read(*doubt)).add_guests(local_guest->name());
      }
    }
  }

  Task<> check_neighbours() {
    TaskGroup dialling;
    for (const auto& host : member_.view().hosts()) {
      if (host.name() != member_.name())
        dialling.start(dial({host.name(), member_.rack(), host.address()}));
    }
    co_await dialling.join();
  }

  // The rack's hosts take the peers in turn.
  Task<> check_other_racks(const proto::ExamineRack& question) {
    const auto& hosts = member_.view().hosts();
    const auto own = std::ranges::find(hosts, member_.name(), &proto::RackView::Host::name);
    TaskGroup dialling;
    for (int i = own - hosts.begin(); own != hosts.end() && i < question.peers_size();
         i += hosts.size()) {
      const proto::ExamineRack::Peer& peer = question.peers(i);
      dialling.start(dial({peer.name(), peer.rack(), peer.address()}));
    }
    for (const std::string& address : settings_.control_hosts)
      dialling.start(dial({.address = address}));
    co_await dialling.join();
  }

  Task<> dial(DialledPeer peer) {
    const Semaphore::Permit permit = co_await dialling_.acquire();
    const auto kind = peer.name.empty() ? warning : problem;
    std::optional<size_t> lost;
    const auto error = co_await try_await(find_lost_packet_size(member_, peer, deadline_), lost);
    if (error) {
      add(kind(
          "network", error->what(),
          "Let every host reach that port, and give all hosts the same ca.pem and revoked.pem."));
    } else if (lost) {
      add(kind(
          "network",
          fmt::format("packets of {} bytes do not reach {} at {}, though small ones do: an MTU "
                      "on the way is too low",
                      *lost, peer.name.empty() ? "the control host" : peer.name, peer.address),
          "Give every switch and router between them the hosts' MTU, or lower that. "
          "`tracepath` shows where large packets stop."));
    }
  }

  const ExaminedParts parts_;
  const Settings& settings_ = parts_.settings;
  rack::Member& member_ = parts_.member;
  const Time deadline_ = now() + kGrantWait;
  Semaphore dialling_{8};
  proto::ExaminedHost answer_;
};

}  // namespace

Task<proto::ExaminedHost> examine(ExaminedParts parts, proto::ExamineRack question) {
  Examination examination(parts);
  co_return co_await examination.run(question);
}

}  // namespace gangway::agent
