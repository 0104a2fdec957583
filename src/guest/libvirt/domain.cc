#include "guest/libvirt/domain.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace gangway::guest::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr char kStateDirectory[] = "/run/libvirt/qemu";
constexpr char kProcess[] = "process";
constexpr char kHold[] = "hold";
constexpr std::string_view kWasRunning = "running";

Process find_process(const proto::LibvirtDomain& domain) {
  const pid_t pid = std::atoi(read_file(Path(kStateDirectory) / (domain.name() + ".pid")).c_str());
  const std::optional<Process> process = Process::open(pid);
  if (process &&
      read_file(fmt::format("/proc/{}/cmdline", pid)).find(domain.uuid()) != std::string::npos) {
    return *process;
  }
  throw Error(Error::kNotFound, "process {} is not the QEMU of the domain {}", pid, domain.name());
}

std::vector<Block> ram_blocks(const Process& process) {
  std::vector<Block> blocks = find_ram_blocks(process);
  std::erase_if(blocks, [](const Block& block) { return block.bytes <= 16 * kMiB; });
  if (blocks.empty()) throw Error(Error::kNotFound, "process {} has no RAM blocks", process.pid());
  return blocks;
}

}  // namespace

std::unique_ptr<Domain> Domain::attach(const Settings& settings,
                                       const proto::GuestDefinition& definition,
                                       const Path& directory) {
  const Process process = find_process(definition.libvirt());
  const std::string identity = read_file(fmt::format("/proc/{}/stat", process.pid()));
  auto domain = std::make_unique<Domain>(settings, definition, directory, process);
  if (!domain->is_alive()) throw Error(Error::kNotFound, "{} has stopped", definition.name());
  replace_unsynced_file(directory / kProcess, identity);
  return domain;
}

std::unique_ptr<Domain> Domain::adopt(const Settings& settings,
                                      const proto::GuestDefinition& definition,
                                      const Path& directory) {
  const std::optional<Process> process = Process::find(directory / kProcess);
  return process ? std::make_unique<Domain>(settings, definition, directory, *process) : nullptr;
}

Domain::Domain(const Settings& settings, const proto::GuestDefinition& definition, Path directory,
               const Process& process)
    : connection_(Connection::shared(settings.libvirt_uri)),
      uuid_(definition.libvirt().uuid()),
      directory_(std::move(directory)),
      memory_(process, ram_blocks(process)) {}

Departure& Domain::departure() { throw Error(Error::kInvalid, "a domain cannot be moved yet"); }
Arrival& Domain::arrival() { throw Error(Error::kInvalid, "a domain cannot be moved yet"); }

void Domain::hold(bool was_running) {
  replace_unsynced_file(directory_ / kHold, was_running ? kWasRunning : "paused");
}

bool Domain::is_held() { return fs::exists(directory_ / kHold); }

void Domain::resume() {
  if (!is_held()) return;
  if (read_file(directory_ / kHold) == kWasRunning) {
    change("resuming a domain", [](const DomainHandle& domain) {
      if (state_of(domain).state == VIR_DOMAIN_PAUSED) check(virDomainResume(domain.get()));
    });
  }
  fs::remove(directory_ / kHold);
}

void Domain::keep_paused() {
  change("pausing a domain", [](const DomainHandle& domain) {
    if (state_of(domain).state == VIR_DOMAIN_RUNNING) check(virDomainSuspend(domain.get()));
  });
}

void Domain::destroy() {
  try {
    change("destroying a domain",
           [](const DomainHandle& domain) { check(virDomainDestroy(domain.get())); });
  } catch (const Error& error) {
    spdlog::warn("{}; ending its process instead", error.what());
  }
  memory_.process().kill();
}

void Domain::change(std::string_view doing, const std::function<void(const DomainHandle&)>& work) {
  if (!is_alive()) return;
  connection_.call(doing, uuid_, Connection::kTimeout,
                   [work, uuid = uuid_, process = memory_.process()](virConnectPtr to) {
                     const DomainHandle domain = find_domain(to, uuid);
                     if (process.is_alive() && domain) work(domain);
                   });
}

}  // namespace gangway::guest::libvirt
