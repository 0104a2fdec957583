#include "libvirt/qemu/domain_memory.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>

#include <ranges>

#include "base/error.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

constexpr size_t kLeastAnnexPages = 1024;  // which 0.2.0 gave every instance, without a note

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
      written_(read_annex_pages(file)) {}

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

size_t DomainMemory::refer_to_annex(proto::DomainState& state,
                                    std::span<const size_t> offsets) const {
  const Buffer annex = read_annex();
  absl::flat_hash_map<std::string_view, uint32_t> numbers;
  for (uint32_t i = 0; i < annex.size() / kPageSize; ++i)
    numbers.emplace(as_text(page::page_at(annex.span(), i)), i);
  const std::string_view stream = state.stream();
  std::string rest;
  size_t done = 0;
  for (const size_t offset : offsets) {
    const auto found = numbers.find(stream.substr(offset, kPageSize));
    if (found == numbers.end()) continue;
    rest += stream.substr(done, offset - done);
    done = offset + kPageSize;
    proto::DomainState::Reference& reference = *state.add_references();
    reference.set_offset(rest.size());
    reference.set_page(found->second);
  }
  state.mutable_stream()->replace(0, done, rest);  // in place, since the devices may be large
  return offsets.size() - state.references_size();
}

std::string DomainMemory::whole_stream(const proto::DomainState& state) const {
  const Buffer annex = read_annex();
  const std::string_view rest = state.stream();
  std::string stream;
  size_t done = 0;
  for (const proto::DomainState::Reference& reference : state.references()) {
    if (reference.offset() < done || reference.offset() > rest.size() ||
        reference.page() >= annex.size() / kPageSize || stream.size() - done > kMaxSmallBlocksBytes)
      throw Error(Error::kCorrupt, "the device state's references to its firmware are garbled");
    stream += rest.substr(done, reference.offset() - done);
    stream += as_text(page::page_at(annex.span(), reference.page()));
    done = reference.offset();
  }
  stream += rest.substr(done);
  return stream;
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
