#include "libvirt/qemu/virtio_mem.h"

#include <spdlog/spdlog.h>

#include <bit>

namespace gangway::libvirt {
namespace {

constexpr Duration kBetweenSearches = 5s;  // after one that has failed
// Both are far above QEMU's sizes: that of VirtIOMEM, and of what a backend has before its region.
constexpr size_t kMaxDeviceBytes = 2048;
constexpr uint64_t kMaxBytesBeforeRegion = 512;

// Two parts of QEMU's VirtIOMEM. They are adjacent up to QEMU 8.1, and four words apart since.
struct QemuBitmap {
  int32_t bits;
  uint64_t address;
};
struct QemuSizes {
  uint64_t backend;
  uint32_t node;
  uint64_t guest_address;
  uint64_t usable_bytes;
  uint64_t plugged_bytes;
  uint64_t requested_bytes;
  uint64_t block_bytes;
};
constexpr size_t kGaps[] = {0, 32};

bool are_of(const QemuSizes& sizes, const QemuRecords::Region& region) {
  const auto is_whole = [&](uint64_t bytes) {
    return bytes <= region.ram.bytes && bytes % sizes.block_bytes == 0;
  };
  return region.address - sizes.backend < kMaxBytesBeforeRegion && sizes.block_bytes >= kPageSize &&
         std::has_single_bit(sizes.block_bytes) && is_whole(region.ram.bytes) &&
         is_whole(sizes.usable_bytes) && is_whole(sizes.plugged_bytes) &&
         is_whole(sizes.requested_bytes);
}

}  // namespace

std::optional<VirtioMemDevices::Device> VirtioMemDevices::read_device(
    uint64_t address, const QemuRecords::Region& region) const {
  const std::string text = heap_.text_at(address, kMaxDeviceBytes);
  const Bytes record = as_bytes(text);
  for (size_t at = 0; at + sizeof(QemuSizes) <= record.size(); at += alignof(QemuSizes)) {
    const auto sizes = load<QemuSizes>(&record[at]);
    if (!are_of(sizes, region)) continue;
    for (const size_t gap : kGaps) {
      if (at < gap + sizeof(QemuBitmap)) continue;
      const size_t start = at - gap - sizeof(QemuBitmap);
      const auto bitmap = load<QemuBitmap>(&record[start]);
      if (std::cmp_equal(bitmap.bits, region.ram.bytes / sizes.block_bytes) &&
          heap_.value_at<uint64_t>(bitmap.address)) {
        return Device{region.ram, sizes.block_bytes, bitmap.address,
                      address + start + offsetof(QemuBitmap, address)};
      }
    }
  }
  return std::nullopt;
}

// A device that is added later brings a RAM block, and the domain is then taken up anew.
std::optional<VirtioMemDevices::Device> VirtioMemDevices::device_of(guest::Block part) {
  const std::lock_guard lock(mutex_);
  if (now() >= next_search_) {
    next_search_ = now() + kBetweenSearches;
    try {
      const QemuRecords records(memory_);
      const std::vector<QemuRecords::Region> regions = records.list_regions();
      for (const uint64_t address : records.find_devices("virtio-mem")) {
        for (const QemuRecords::Region& region : regions) {
          if (const auto device = read_device(address, region)) devices_.push_back(*device);
        }
      }
      next_search_ = Time::max();
    } catch (const Error& error) {
      spdlog::debug("looking for virtio-mem devices: {}", error.what());
    }
  }
  for (const Device& device : devices_) {
    if (part.address - device.ram.address < device.ram.bytes) return device;
  }
  return std::nullopt;
}

std::vector<guest::Block> VirtioMemDevices::unplugged_in(guest::Block part) {
  const std::optional<Device> device = device_of(part);
  if (!device) return {};
  const uint64_t base = device->ram.address, unit = device->block_bytes;
  const uint64_t end = part.address + part.bytes;
  const uint64_t first = (part.address - base) / unit, last = (end - 1 - base) / unit;
  const size_t bytes = last / 8 - first / 8 + 1;
  const std::string bits = heap_.text_at(device->bitmap + first / 8, bytes);
  if (bits.size() != bytes || heap_.value_at<uint64_t>(device->link_to_bitmap) != device->bitmap)
    return {};  // the device has gone
  std::vector<guest::Block> ranges;
  for (uint64_t block = first; block <= last; ++block) {
    if ((as_bytes(bits)[block / 8 - first / 8] >> block % 8 & 1) != 0) continue;
    const uint64_t from = std::max(part.address, base + block * unit);
    if (ranges.empty() || ranges.back().address + ranges.back().bytes != from)
      ranges.push_back({from, 0});
    ranges.back().bytes += std::min(end, base + (block + 1) * unit) - from;
  }
  return ranges;
}

}  // namespace gangway::libvirt
