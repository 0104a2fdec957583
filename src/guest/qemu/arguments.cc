#include "guest/qemu/arguments.h"

#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

namespace gangway::guest::qemu {
namespace {

// Within an option's value, QEMU reads two commas as one.
std::string escaped(const std::string& value) { return absl::StrReplaceAll(value, {{",", ",,"}}); }

}  // namespace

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
  // With enforce, a host that lacks one of the model's features refuses the instance at its start.
  add("-cpu", qemu.cpu_model() + ",enforce");
  add("-smp", std::to_string(qemu.cpus()));
  // This device patches the guest's memory when its state is loaded. Only Windows XP wants it.
  add("-global", "apic-common.vapic=false");
  add("-m", fmt::format("{}B", definition.memory_bytes()));
  add("-object",
      fmt::format("memory-backend-ram,id=ram,share=on,size={}", definition.memory_bytes()));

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
    nlohmann::json node = {
        {"node-name", fmt::format("disk{}", i)},
        {"driver", disk.format()},
        {"read-only", disk.read_only()},
        {"cache", {{"direct", disk.cache() == "none"}}},
        {"file", {{"driver", is_device ? "host_device" : "file"}, {"filename", disk.path()}}}};
    // Without this, QEMU would open any file that the disk image's header names.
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
