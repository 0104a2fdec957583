#include "libvirt/qemu/display.h"

#include <absl/strings/match.h>

#include "libvirt/qemu/heap.h"
#include "page/compression.h"

namespace gangway::libvirt {
namespace {

// QEMU's virtio_gpu_simple_resource: its copy of one of the guest's frame buffers. The allocator
// overwrites the first 8 bytes of one that is freed.
struct Resource {
  uint32_t id;
  std::array<uint32_t, 2> size;  // width and height
  uint32_t format;
  uint64_t unused[3];
  uint64_t image;     // pixman's
  uint64_t bytes[2];  // the second from QEMU 9.2 on

  uint64_t pixel_bytes() const { return uint64_t{4} * size[0] * size[1]; }
  bool is_plausible() const {
    constexpr uint32_t kFormats[] = {1, 2, 3, 4, 67, 68, 121, 134}, kMaxSide = 1 << 15;
    return size[0] - 1 < kMaxSide && size[1] - 1 < kMaxSide && id != 0 &&
           std::ranges::count(bytes, pixel_bytes()) != 0 &&
           std::ranges::count(kFormats, format) != 0;
  }
};

// What compression leaves of a sample. pixman has the pixels' address after their width and height.
std::optional<double> compressed_share(const QemuHeap& heap, Resource resource) {
  constexpr size_t kImageBytes = 256, kStrips = 16, kStripBytes = 32 * kKiB;
  const size_t at =
      heap.text_at(resource.image, kImageBytes).rfind(as_text(bytes_of(resource.size)));
  if (at == std::string::npos) return std::nullopt;
  const auto pixels = heap.value_at<uint64_t>(resource.image + at + sizeof resource.size);
  const uint64_t step = resource.pixel_bytes() / kStrips;
  std::string sample;
  for (size_t i = 0; pixels && i < kStrips; ++i)
    sample += heap.text_at(*pixels + i * step, std::min(kStripBytes, step));
  if (sample.empty()) return std::nullopt;
  const Buffer packed = page::compress(Buffer::copy_of(as_bytes(sample)), page::Effort::kCore);
  return 1.0 * packed.size() / sample.size();
}

}  // namespace

guest::Departure::LargeState measure_displays(const guest::Process& qemu) {
  guest::Departure::LargeState state;
  const std::string arguments = guest::procfs::read(qemu.pid(), "cmdline").value_or("");
  if (!absl::StrContains(arguments, "virtio-vga") && !absl::StrContains(arguments, "virtio-gpu"))
    return state;
  const QemuHeap heap(qemu);
  heap.visit_parts(sizeof(Resource) - 1, [&](uint64_t, const std::string& part) {
    for (size_t at = 0; at + sizeof(Resource) <= part.size(); at += alignof(std::max_align_t)) {
      const auto resource = load<Resource>(&as_bytes(part)[at]);
      const auto share = resource.is_plausible() ? compressed_share(heap, resource) : std::nullopt;
      if (!share) continue;
      state.bytes += resource.pixel_bytes();
      state.compressed_bytes += static_cast<uint64_t>(*share * resource.pixel_bytes());
    }
  });
  return state;
}

}  // namespace gangway::libvirt
