#include "definition/qemu.h"

#include <xxhash.h>

#include <regex>

#include "base/error.h"
#include "base/units.h"

namespace gangway::definition {
namespace {

constexpr int kMaxDisks = 16;
constexpr int kMaxNetworks = 8;
constexpr uint32_t kMaxCpus = 255;

bool matches(const std::string& text, const char* pattern) {
  return text.size() < 256 && std::regex_match(text, std::regex(pattern));
}

std::string check_path(const std::string& path) {
  if (path.starts_with('/') && path.find('\0') == std::string::npos) return "";
  return fmt::format("\"{}\" must be an absolute path, on storage that every host sees", path);
}

std::string check_disk(const proto::QemuGuest::Disk& disk) {
  if (disk.format() != "raw" && disk.format() != "qcow2") {
    return "a disk's format must be raw or qcow2: QEMU cannot hand over the others while they are "
           "open. Convert it with qemu-img";
  }
  if (disk.cache() != "none" && disk.cache() != "writeback") {
    return "a disk's cache must be none or writeback: the destination must see every write that "
           "the source has made";
  }
  return check_path(disk.path());
}

std::string check_network(const proto::QemuGuest::Network& network) {
  if (!matches(network.bridge(), "[A-Za-z0-9_.-]{1,15}")) {
    return "a network needs the name of a bridge that every host has: a connection cannot follow "
           "a guest through one host's own addresses";
  }
  if (!matches(network.mac(), "[0-9a-fA-F][02468aceACE](:[0-9a-fA-F]{2}){5}")) {
    return "a network's mac must be a unicast address, such as 52:54:00:12:34:56";
  }
  return "";
}

std::string check_machine(const proto::QemuGuest& qemu) {
  if (qemu.cpus() < 1 || qemu.cpus() > kMaxCpus) return "cpus must be from 1 to 255";
  if (qemu.accelerator() != "kvm" && qemu.accelerator() != "tcg") {
    return "accelerator must be kvm, or tcg for software emulation";
  }
  if (matches(qemu.cpu_model(), "host|max") || !matches(qemu.cpu_model(), "[A-Za-z0-9_.-]+")) {
    return "cpu_model must be one named model, such as Skylake-Server: host, max and added flags "
           "give "
           "the guest features that its next host may lack";
  }
  if (!matches(qemu.machine(), R"(pc-(i440fx|q35)-\d+\.\d+)")) {
    return "machine must carry a version, such as pc-q35-7.2: without one, hosts with different "
           "QEMUs would build different machines";
  }
  if (qemu.kernel().empty() && qemu.disks().empty()) return "it needs a kernel or a disk to boot";
  if (qemu.kernel().empty() && !(qemu.initrd().empty() && qemu.command_line().empty())) {
    return "initrd and command_line need a kernel";
  }
  if (qemu.disks_size() > kMaxDisks || qemu.networks_size() > kMaxNetworks) {
    return fmt::format("it may have {} disks and {} networks at most", kMaxDisks, kMaxNetworks);
  }
  return "";
}

}  // namespace

void add_qemu_defaults(proto::GuestDefinition& definition) {
  const auto unless_set = [](std::string* field, const std::string& value) {
    if (field->empty()) *field = value;
  };
  proto::QemuGuest& qemu = *definition.mutable_qemu();
  if (qemu.cpus() == 0) qemu.set_cpus(1);
  unless_set(qemu.mutable_accelerator(), "kvm");
  unless_set(qemu.mutable_cpu_model(), "qemu64");
  unless_set(qemu.mutable_machine(), "pc-i440fx-7.2");
  for (auto& disk : *qemu.mutable_disks()) unless_set(disk.mutable_cache(), "none");
  for (int i = 0; i < qemu.networks_size(); ++i) {
    // From the name, so that creating a guest twice defines the same one.
    const std::string& name = definition.name();
    const uint64_t bits = XXH3_64bits_withSeed(name.data(), name.size(), i);
    const std::span bytes(reinterpret_cast<const uint8_t*>(&bits), 5);
    unless_set(qemu.mutable_networks(i)->mutable_mac(),
               fmt::format("52:{:02x}", fmt::join(bytes, ":")));
  }
}

void check_qemu(const proto::GuestDefinition& definition) {
  const auto refuse_if = [&](const std::string& reason) {
    if (reason.empty()) return;
    throw Error(Error::kInvalid, "{} is refused: {}", definition.name(), reason);
  };
  const proto::QemuGuest& qemu = definition.qemu();
  if (definition.memory_bytes() % (8 * kKiB) != 0) refuse_if("memory must be a multiple of 8KiB");
  refuse_if(check_machine(qemu));
  for (const std::string& path : {qemu.kernel(), qemu.initrd(), qemu.console_log()}) {
    if (!path.empty()) refuse_if(check_path(path));
  }
  for (const auto& disk : qemu.disks()) refuse_if(check_disk(disk));
  for (const auto& network : qemu.networks()) refuse_if(check_network(network));
}

}  // namespace gangway::definition
