#include "libvirt/qemu/domain_memory.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>

#include <ranges>

#include "base/error.h"
#include "libvirt/qemu/virtio_mem.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

constexpr size_t kLeastAnnexPages = 1024;  // which 0.2.0 gave every instance, without a note

enum PageCode : uint8_t { kZero, kOther, kFirstOfAnnex };  // in DomainState.SmallBlock.pages

Path note_of_size(const Path& annex) { return annex.string() + "-pages"; }

size_t read_annex_pages(const Path& annex) {
  const Path note = note_of_size(annex);
  size_t pages = 0;
  if (std::filesystem::exists(note)) std::ignore = absl::SimpleAtoi(read_file(note), &pages);
  return std::clamp<size_t>(pages, kLeastAnnexPages, kMaxSmallBlocksBytes / kPageSize);
}

}  // namespace

void DomainMemory::set_annex_pages(const Path& file, size_t pages) {
  if (!std::filesystem::exists(file))
    replace_unsynced_file(note_of_size(file), std::to_string(pages));
}

DomainMemory::DomainMemory(guest::ProcessMemory& large, const Path& file)
    : large_(large),
      first_(large.pages()),
      annex_(File::open(file, O_RDWR | O_CREAT)),
      written_(read_annex_pages(file)) {
  large.set_unplugged(
      std::bind_front(&VirtioMemDevices::unplugged_in, std::make_shared<VirtioMemDevices>(large)));
}

void DomainMemory::fill_annex(const SmallBlocks& blocks) {
  const std::string zeros(kPageSize, 0);
  std::vector<std::string_view> wanted;
  absl::flat_hash_set<std::string_view> missing;
  for (const std::string_view content : std::views::values(blocks)) {
    for (size_t at = 0; at + kPageSize <= content.size(); at += kPageSize) {
      const std::string_view page = content.substr(at, kPageSize);
      if (page != zeros && missing.insert(page).second) wanted.push_back(page);
    }
  }
  const Buffer annex = read_annex();
  const size_t used = annex.size() / kPageSize;
  const auto old = [&](size_t place) { return as_text(page::page_at(annex.span(), place)); };
  std::vector<PageNumber> free;
  for (PageNumber place = 0; first_ + place < pages(); ++place) {
    if (place >= used || missing.erase(old(place)) == 0) free.push_back(place);
  }
  std::erase_if(wanted, [&](std::string_view page) { return !missing.contains(page); });
  for (size_t i = 0; i < free.size(); ++i) {
    const PageNumber page = first_ + free[i];
    if (i < wanted.size()) {
      write({&page, 1}, as_bytes(wanted[i]));
    } else if (free[i] < used && old(free[i]) != zeros) {
      write({&page, 1}, as_bytes(zeros));
    }
  }
}

Buffer DomainMemory::read_annex() const {
  const Buffer annex(annex_.size());
  return annex.slice(0, annex_.read_at(0, annex.span()));
}

size_t DomainMemory::add_small_blocks(const SmallBlocks& blocks, proto::DomainState& state) const {
  const Buffer annex = read_annex();
  const std::string zeros(kPageSize, 0);
  absl::flat_hash_map<std::string_view, uint32_t> codes{{zeros, kZero}};
  for (uint32_t i = 0; i < annex.size() / kPageSize; ++i)
    codes.emplace(as_text(page::page_at(annex.span(), i)), kFirstOfAnnex + i);
  size_t others = 0;
  for (const auto& [name, content] : blocks) {
    proto::DomainState::SmallBlock& block = *state.add_small_blocks();
    block.set_name(name);
    for (size_t at = 0; at < content.size(); at += kPageSize) {
      const std::string_view page = std::string_view(content).substr(at, kPageSize);
      const auto found = codes.find(page);
      block.add_pages(found != codes.end() ? found->second : uint32_t{kOther});
      if (found == codes.end()) block.mutable_other_pages()->append(page);
    }
    others += block.other_pages().size() / kPageSize;
  }
  return others;
}

SmallBlocks DomainMemory::small_blocks_of(const proto::DomainState& state) const {
  const auto expect = [](bool is_right) {
    if (!is_right) throw Error(Error::kCorrupt, "the firmware in its device state is garbled");
  };
  const Buffer annex = read_annex();
  SmallBlocks blocks;
  uint64_t total = 0;
  for (const proto::DomainState::SmallBlock& block : state.small_blocks()) {
    const uint64_t bytes = uint64_t{kPageSize} * block.pages_size();
    total += bytes;
    expect(bytes > 0 && bytes <= kMaxSmallBlockBytes && total <= kMaxSmallBlocksBytes &&
           !blocks.contains(block.name()));
    std::string& content = blocks[block.name()];
    content.reserve(bytes);
    std::string_view others = block.other_pages();
    for (const uint32_t code : block.pages()) {
      if (code == kZero) {
        content.append(kPageSize, 0);
      } else if (code == kOther) {
        expect(others.size() >= kPageSize);
        content += others.substr(0, kPageSize);
        others.remove_prefix(kPageSize);
      } else {
        expect(code - kFirstOfAnnex < annex.size() / kPageSize);
        content += as_text(page::page_at(annex.span(), code - kFirstOfAnnex));
      }
    }
    expect(others.empty());
  }
  return blocks;
}

size_t DomainMemory::count_leading_large(std::span<const PageNumber> pages) const {
  return std::ranges::find_if(pages, [&](PageNumber page) { return page >= first_; }) -
         pages.begin();
}

void DomainMemory::read(std::span<const PageNumber> pages, MutableBytes into) const {
  for (size_t i = 0; i < pages.size(); ++i) {
    const size_t count = count_leading_large(pages.subspan(i));
    if (count > 0) large_.read(pages.subspan(i, count), into.subspan(i * kPageSize));
    i += count;
    if (i == pages.size()) return;
    size_t adjacent = 1;
    while (i + adjacent < pages.size() && pages[i + adjacent] == pages[i] + adjacent) ++adjacent;
    const MutableBytes to = into.subspan(i * kPageSize, adjacent * kPageSize);
    std::ranges::fill(to.subspan(annex_.read_at((pages[i] - first_) * kPageSize, to)), 0);
    i += adjacent - 1;
  }
}

void DomainMemory::write(std::span<const PageNumber> pages, Bytes from) {
  for (size_t i = 0; i < pages.size(); ++i) {
    const size_t count = count_leading_large(pages.subspan(i));
    if (count > 0) large_.write(pages.subspan(i, count), from.subspan(i * kPageSize));
    i += count;
    if (i == pages.size()) return;
    GANGWAY_CHECK(pages[i] < this->pages());
    annex_.write_at((pages[i] - first_) * kPageSize, from.subspan(i * kPageSize, kPageSize));
    written_[pages[i] - first_] = true;
  }
}

std::vector<guest::Residence> DomainMemory::residence(std::span<const PageNumber> pages) const {
  std::vector<guest::Residence> found;
  std::optional<size_t> used;
  while (found.size() < pages.size()) {
    const auto rest = pages.subspan(found.size());
    if (const size_t count = count_leading_large(rest); count > 0) {
      std::ranges::copy(large_.residence(rest.first(count)), std::back_inserter(found));
    } else {
      if (!used) used = annex_.size() / kPageSize;
      const bool is_used = rest[0] - first_ < *used;
      found.push_back(is_used ? guest::Residence::kResident : guest::Residence::kHole);
    }
  }
  return found;
}

PageNumber DomainMemory::end_of_hole(guest::PageRange range) const {
  if (range.begin < first_)
    range.begin = large_.end_of_hole({range.begin, std::min(range.end, first_)});
  return range.begin < first_ ? range.begin : Memory::end_of_hole(range);
}

bool DomainMemory::populate(guest::PageRange range) {
  return range.begin >= first_ || large_.populate({range.begin, std::min(range.end, first_)});
}

std::optional<guest::Changes> DomainMemory::take_changes(guest::PageRange range,
                                                         guest::Protect protect) {
  std::optional<guest::Changes> changes =
      range.begin < first_
          ? large_.take_changes({range.begin, std::min(range.end, first_)}, protect)
          : guest::Changes();
  for (PageNumber page = std::max(range.begin, first_); changes && page < range.end; ++page) {
    std::atomic<bool>& written = written_[page - first_];
    if (protect == guest::Protect::kNothing ? written.load() : written.exchange(false))
      changes->written.push_back({page, page + 1});
  }
  return changes;
}

}  // namespace gangway::libvirt
