#include "libvirt/qemu/kvm_clock.h"

#include "libvirt/qemu/monitor.h"

namespace gangway::libvirt {
namespace {

// The end of QEMU's KVMClockState.
struct QemuKvmClock {
  uint64_t nanoseconds;
  uint8_t is_read_at_stop;  // `clock_valid`
  uint8_t is_kept_in_save;  // `runstate_paused`. Only a save reads it, and each stop sets it anew
  uint8_t is_modern;        // from the machine types of 2.9 on
  uint8_t is_reliable;
  uint32_t padding;

  bool is_plausible() const {
    return is_modern == 1 && (is_read_at_stop | is_kept_in_save | is_reliable) <= 1 && padding == 0;
  }
};

// An object begins with its class, and that with its type. The third word of a type is the size.
std::optional<uint64_t> end_of_object(const QemuHeap& heap, uint64_t object) {
  const auto word = [&](uint64_t address) { return heap.value_at<uint64_t>(address).value_or(0); };
  const uint64_t bytes = word(word(word(object)) + 2 * sizeof(uint64_t));
  if (bytes < sizeof(QemuKvmClock) || bytes > kPageSize) return std::nullopt;
  return object + bytes;
}

}  // namespace

using nlohmann::json;

bool uses_kvm(virDomainPtr domain) {
  return order_qemu(domain, "query-kvm").value("enabled", true);
}

// KVM counts an exit each time that a processor stops running the guest.
bool kvm_has_run(virDomainPtr domain) {
  const json exits = {{"provider", "kvm"}, {"names", json::array({"exits"})}};
  for (const json& processor :
       ask_qemu(domain, "query-stats", {{"target", "vcpu"}, {"providers", json::array({exits})}})) {
    for (const json& count : processor.value("stats", json::array())) {
      if (count.at("value") != 0) return true;
    }
  }
  return false;
}

bool keep_loaded_clock(const guest::Process& qemu, const QemuRecords& records) {
  const std::optional<uint64_t> device = records.find_device("kvmclock");
  if (!device) return true;
  // It is opened first, so that it is the memory of the process that is checked.
  const File memory = File::open(fmt::format("/proc/{}/mem", qemu.pid()), O_WRONLY);
  const QemuHeap heap(qemu);
  const std::optional<uint64_t> end = end_of_object(heap, *device);
  if (!end) return false;
  const uint64_t address = *end - sizeof(QemuKvmClock);
  const auto clock = heap.value_at<QemuKvmClock>(address);
  if (!clock || !clock->is_plausible() || !qemu.is_alive()) return false;
  const uint8_t yes = 1;
  const auto flag = static_cast<off_t>(address + offsetof(QemuKvmClock, is_kept_in_save));
  return clock->is_read_at_stop == 1 || ::pwrite(memory.descriptor(), &yes, 1, flag) == 1;
}

}  // namespace gangway::libvirt
