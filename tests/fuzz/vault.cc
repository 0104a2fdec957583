// What a damaged disk or a hostile neighbour may hand to the vault: frames, manifests, maps and
// patches.
#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzzer.h"
#include "page/compression.h"
#include "vault/image.h"

namespace gangway::fuzz {
namespace {

using vault::Extent;
using vault::Frame;
using vault::Kind;

const vault::LogKey kLog{7, vault::Cipher::fastest(std::string(vault::Cipher::kKeySize, 'k'))};
constexpr uint64_t kMaxPages = 1024;  // a larger image is only slower
const Extent kManifest = Extent::at(0, vault::kBlockSize);
const Extent kMap = Extent::at(vault::kBlockSize, vault::kBlockSize);
const Extent kPages = Extent::at(2 * vault::kBlockSize, vault::kBlockSize);
const Extent kPatches = Extent::at(3 * vault::kBlockSize, vault::kBlockSize);  // and all after it

// As FuzzedDataProvider::ConsumeRandomLengthString wants it.
constexpr const char* kEndOfPart = "\\.";

std::string digest_of(std::string_view plain) {
  return std::string(as_text(page::sha256(as_bytes(plain)).bytes));
}

}  // namespace

std::vector<std::string> seeds() {
  proto::Manifest manifest;
  manifest.set_pages(4);
  manifest.add_maps(kMap.bits);
  manifest.set_device_state("devices");
  manifest.add_bases(kPages.bits);
  manifest.add_bases(kPatches.bits);
  std::array<uint8_t, 24> map{};
  store_at(map.data(), PageNumber{3});
  store_at(map.data() + sizeof(PageNumber), vault::Location::in(kPages, 1));
  const Extent later = Extent::at(kPatches.end(), vault::kBlockSize);
  store_at(map.data() + 12, PageNumber{2});
  store_at(map.data() + 12 + sizeof(PageNumber), vault::Location::in(later, 1));
  const Buffer plain = Buffer::copy_of(as_bytes(std::string(2 * kPageSize, 'p')));
  const std::array stacked{vault::Patch{vault::Location::in(kPages, 0), 0b01},
                           vault::Patch{vault::Location::in(kPatches, 0), 0b10}};
  const Buffer patches = vault::write_patches(stacked, plain.span());
  const Buffer pages = page::compress(plain, page::Effort::kCore);
  const Frame frame = Frame::make(kLog, {.fingerprints = {1, 2}}, pages.span(), 2 * kPageSize);
  return {std::string(as_text(frame.bytes().span())),
          fmt::format("{1}{0}{2}{0}{3}{0}{4}", kEndOfPart, manifest.SerializeAsString(),
                      as_text(map), as_text(patches.span()), as_text(pages.span()))};
}

void try_input(Bytes input) {
  if (Frame::read_label(kLog, input)) Frame::check(kLog, Buffer::copy_of(input)).unpack();

  // No mutation gets past a tag, so the input is also taken as what sound frames hold.
  FuzzedDataProvider parts(input.data(), input.size());
  std::string manifest = parts.ConsumeRandomLengthString();
  const std::string map = parts.ConsumeRandomLengthString();
  const std::string patches = parts.ConsumeRandomLengthString();
  const std::string pages = parts.ConsumeRemainingBytesAsString();
  // Nor past a digest, so the manifest and the record get the right ones.
  if (proto::Manifest parsed; parsed.ParseFromString(manifest)) {
    while (parsed.map_digests_size() < parsed.maps_size()) parsed.add_map_digests(digest_of(map));
    manifest = parsed.SerializeAsString();
  }
  const auto frames = [&](Extent extent) -> Task<Frame> {
    if (extent == kPages)
      co_return Frame::make(kLog, {.fingerprints = {1, 2}}, as_bytes(pages), 2 * kPageSize);
    if (extent >= kPatches) {
      co_return Frame::make(kLog, {.kind = Kind::kPatches, .fingerprints = {1, 2}},
                            as_bytes(patches), patches.size());
    }
    const std::string& plain = extent == kManifest ? manifest : map;
    co_return Frame::make(kLog, {.kind = extent == kManifest ? Kind::kManifest : Kind::kMap},
                          as_bytes(plain), plain.size());
  };
  run([&]() -> Task<> {
    proto::Image record;
    record.set_manifest(kManifest.bits);
    record.set_manifest_digest(digest_of(manifest));
    record.set_memory_bytes(kMaxPages * kPageSize);
    const vault::Image image = co_await vault::Image::open(record, frames);
    const Buffer memory(image.pages() * kPageSize);
    co_await image.read(0, memory.span());
  });
}

}  // namespace gangway::fuzz
