#include "dedup/cache_labels.h"

#include <unistd.h>

#include "base/error.h"

namespace gangway::dedup {
namespace {

constexpr uint64_t kVersion = 0x3143'5747;                                  // "GWC1"
constexpr size_t kMaxPlainBytes = 2 * vault::kMaxPagesInFrame * kPageSize;  // patches have headers

struct FileHead {
  uint64_t version = kVersion;
  uint64_t spilled = 0;
};

// Its fingerprints follow.
struct LabelHead {
  uint64_t offset;
  uint32_t size;
  uint32_t plain_size;
  uint32_t fingerprints;
  uint16_t kind;
  uint16_t compress_to_spill;

  size_t label_bytes() const { return sizeof *this + fingerprints * sizeof(page::Fingerprint); }
  bool is_sound() const {
    return vault::Arena::may_have({offset, size}) && plain_size <= kMaxPlainBytes &&
           fingerprints <= vault::kMaxPagesInFrame &&
           kind <= static_cast<uint16_t>(vault::Kind::kRecord);
  }
};

}  // namespace

CacheLabels::Contents CacheLabels::read() {
  const Buffer bytes(file_->size());
  file_->read_at(0, bytes.span());
  const bool is_ours = bytes.size() >= sizeof(FileHead) && load<uint64_t>(bytes.data()) == kVersion;
  const uint64_t spilled = is_ours ? load<FileHead>(bytes.data()).spilled : 0;
  Contents contents;
  for (end_ = sizeof(FileHead); is_ours && end_ + sizeof(LabelHead) <= bytes.size();) {
    const auto head = load<LabelHead>(bytes.data() + end_);
    if (!head.is_sound() || end_ + head.label_bytes() > bytes.size()) break;
    const uint8_t* fingerprint = bytes.data() + end_ + sizeof head;
    end_ += head.label_bytes();
    if (contents.spilled < spilled) {
      ++contents.spilled;
      continue;
    }
    Label& label = contents.in_memory.emplace_back(
        Label{.frame = {.kind = static_cast<vault::Kind>(head.kind)},
              .place = {head.offset, head.size},
              .plain_size = head.plain_size,
              .compress_to_spill = head.compress_to_spill != 0});
    for (uint32_t i = 0; i < head.fingerprints; ++i, fingerprint += sizeof(page::Fingerprint))
      label.frame.fingerprints.push_back(load<page::Fingerprint>(fingerprint));
  }
  if (::ftruncate(file_->descriptor(), end_) != 0) throw system_error("reading a page cache");
  note_spilled(contents.spilled);
  return contents;
}

void CacheLabels::add(const Label& label) {
  const std::vector<page::Fingerprint>& fingerprints = label.frame.fingerprints;
  const LabelHead head{.offset = label.place.offset,
                       .size = static_cast<uint32_t>(label.place.size),
                       .plain_size = static_cast<uint32_t>(label.plain_size),
                       .fingerprints = static_cast<uint32_t>(fingerprints.size()),
                       .kind = static_cast<uint16_t>(label.frame.kind),
                       .compress_to_spill = label.compress_to_spill};
  const Buffer bytes(head.label_bytes());
  store_at(bytes.data(), head);
  std::ranges::copy(std::as_bytes(std::span(fingerprints)),
                    reinterpret_cast<std::byte*>(bytes.data() + sizeof head));
  file_->write_at(end_, bytes.span());
  end_ += bytes.size();
}

void CacheLabels::note_spilled(size_t frames) {
  FileHead head{.spilled = frames};
  file_->write_at(0, bytes_of(head));
}

}  // namespace gangway::dedup
