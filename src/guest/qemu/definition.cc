#include "guest/qemu/definition.h"

#include <xxhash.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "base/error.h"

namespace gangway::guest::qemu {
namespace {

using Json = nlohmann::json;

constexpr int kMostDisks = 16;
constexpr int kMostNetworks = 8;
constexpr uint32_t kMostCpus = 255;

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
  if (qemu.cpus() < 1 || qemu.cpus() > kMostCpus) return "cpus must be from 1 to 255";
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
  if (qemu.disks_size() > kMostDisks || qemu.networks_size() > kMostNetworks) {
    return fmt::format("it may have {} disks and {} networks at most", kMostDisks, kMostNetworks);
  }
  return "";
}

// Within an option's value, QEMU reads two commas as one.
std::string escaped(const std::string& value) {
  return std::regex_replace(value, std::regex(","), ",,");
}

}  // namespace

void add_defaults(proto::GuestDefinition& definition) {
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

void check(const proto::GuestDefinition& definition) {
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

std::vector<std::string> arguments_for(const proto::GuestDefinition& definition, Start how) {
  const proto::QemuGuest& qemu = definition.qemu();
  std::vector<std::string> all = {"-S", "-nodefaults", "-no-user-config", "-display", "none"};
  const auto add = [&](const char* option, const std::string& value) {
    if (!value.empty()) all.insert(all.end(), {option, value});
  };
  const auto listener = [](const char* id, int descriptor) {
    return fmt::format("socket,id={},fd={},server=on,wait=off", id, descriptor);
  };

  add("-name", "guest=" + escaped(definition.name()));
  add("-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny");
  add("-machine", qemu.machine() + ",memory-backend=ram,dump-guest-core=off");
  add("-accel", qemu.accelerator());
  // With enforce, a host that lacks one of the model's features refuses the copy at its start.
  add("-cpu", qemu.cpu_model() + ",enforce");
  add("-smp", std::to_string(qemu.cpus()));
  // This device patches the guest's memory when its state is loaded. Only Windows XP wants it.
  add("-global", "apic-common.vapic=false");
  add("-m", fmt::format("{}B", definition.memory_bytes()));
  add("-object",
      fmt::format("memory-backend-file,id=ram,share=on,size={},mem-path=/proc/self/fd/{}",
                  definition.memory_bytes(), int{kMemory}));

  add("-chardev", listener("monitor", kMonitor));
  add("-mon", "chardev=monitor,mode=control");
  const std::string& log = qemu.console_log();
  add("-chardev",
      listener("console", kConsole) + (log.empty() ? "" : ",logappend=on,logfile=" + escaped(log)));
  add("-serial", "chardev:console");

  add("-kernel", qemu.kernel());
  add("-initrd", qemu.initrd());
  add("-append", qemu.command_line());
  for (int i = 0; i < qemu.disks_size(); ++i) {
    const auto& disk = qemu.disks(i);
    const bool is_device =
        disk.path().starts_with("/dev/") && !disk.path().starts_with("/dev/shm/");
    Json node = {
        {"node-name", fmt::format("disk{}", i)},
        {"driver", disk.format()},
        {"read-only", disk.read_only()},
        {"cache", {{"direct", disk.cache() == "none"}}},
        {"file", {{"driver", is_device ? "host_device" : "file"}, {"filename", disk.path()}}}};
    // Or QEMU would open whatever file the image's header names.
    if (disk.format() == "qcow2") node["backing"] = nullptr;
    add("-blockdev", node.dump());
    add("-device", fmt::format("virtio-blk-pci,drive=disk{0},bootindex={1}", i, i + 1));
  }
  for (int i = 0; i < qemu.networks_size(); ++i) {
    add("-netdev", fmt::format("tap,id=net{},fd={}", i, kFirstTap + i));
    add("-device",
        fmt::format("virtio-net-pci,netdev=net{},mac={},romfile=", i, qemu.networks(i).mac()));
  }
  if (how == Start::kEmpty) add("-incoming", "defer");
  return all;
}

}  // namespace gangway::guest::qemu
