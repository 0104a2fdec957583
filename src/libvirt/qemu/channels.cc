#include "libvirt/qemu/channels.h"

#include "base/bytes.h"
#include "libvirt/connection/xml.h"

namespace gangway::libvirt {
namespace {

using namespace std::string_view_literals;

// A port's record ends with these flags if it holds a buffer: the guest and the host have it open,
// and a number that is 1. Then come 12 bytes that say how much of the buffer has been written.
constexpr std::string_view kHoldsBuffer = "\1\1\0\0\0\1"sv;
constexpr size_t kPositionBytes = 12;

// The start of the buffer's record, in the host's byte order. It has had this form since QEMU 0.13.
struct SavedBuffer {
  uint32_t index;
  uint32_t parts_out;
  uint32_t parts_in;  // none, since the guest is sending
  uint32_t padding;
  uint64_t addresses_in[1024];
  uint64_t first_address_out;
};

bool is_saved_buffer(std::string_view bytes) {
  if (bytes.size() < sizeof(SavedBuffer)) return false;
  const auto buffer = load<SavedBuffer>(as_bytes(bytes).data());
  const std::string_view unused = bytes.substr(0, offsetof(SavedBuffer, first_address_out))
                                      .substr(offsetof(SavedBuffer, parts_in));
  return buffer.parts_out > 0 && buffer.parts_out <= std::size(buffer.addresses_in) &&
         unused.find_first_not_of('\0') == std::string_view::npos && buffer.first_address_out != 0;
}

}  // namespace

// Sections have no lengths, so this searches from the first device of that kind. A socket with no
// client takes nothing, so its channel arrives as it was.
bool would_empty_a_channel(std::string_view xml, std::string_view stream) {
  if (!parse_xml(xml).select_node("domain/devices/channel[@type!='unix']/target[@type='virtio']")) {
    return false;
  }
  size_t at = stream.find("virtio-console");
  while ((at = stream.find(kHoldsBuffer, at)) != std::string_view::npos) {
    at += kHoldsBuffer.size();
    if (is_saved_buffer(stream.substr(std::min(at + kPositionBytes, stream.size())))) return true;
  }
  return false;
}

}  // namespace gangway::libvirt
