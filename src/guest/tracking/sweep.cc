#include "guest/tracking/sweep.h"

#include <algorithm>

namespace gangway::guest {
namespace {

using Pages = std::vector<PageNumber>;

Task<Pages> in_slices(size_t count, size_t grain, std::function<Pages(size_t, size_t)> check,
                      Priority priority, Checkpoint checkpoint) {
  std::mutex mutex;
  Pages differing;
  const auto check_one = [&](size_t begin, size_t end) {
    if (checkpoint) checkpoint();
    const Pages some = check(begin, end);
    const std::lock_guard lock(mutex);
    differing.insert(differing.end(), some.begin(), some.end());
  };
  co_await sweeping().for_slices(count, grain, check_one, priority);
  std::ranges::sort(differing);
  co_return differing;
}

}  // namespace

std::vector<Residence> read_resident(const Memory& memory, std::span<const PageNumber> pages,
                                     MutableBytes into) {
  std::vector<Residence> residence = memory.residence(pages);
  for (size_t begin = 0, end = 0; begin < pages.size(); begin = end) {
    while (end < pages.size() && residence[end] == residence[begin]) ++end;
    const MutableBytes to = into.subspan(begin * kPageSize, (end - begin) * kPageSize);
    if (residence[begin] == Residence::kResident) {
      memory.read(pages.subspan(begin, end - begin), to);
    } else {
      std::ranges::fill(to, 0);
    }
  }
  return residence;
}

Pages find_differing(const Memory& memory, const page::DigestTable& table,
                     std::span<const PageNumber> pages) {
  ReadBuffer copies;
  Pages differing;
  for (size_t first = 0; first < pages.size(); first += kPagesInRead) {
    const auto some = pages.subspan(first, std::min(kPagesInRead, pages.size() - first));
    memory.read(some, copies);
    for (size_t i = 0; i < some.size(); ++i) {
      const page::Tag tag = page::tag_of(page::page_at(copies, i).data());
      if (tag != table.tag(some[i])) differing.push_back(some[i]);
    }
  }
  return differing;
}

Pages find_outdated(const Memory& memory, const page::DigestTable& table,
                    std::span<const PageNumber> pages) {
  const std::vector<Residence> residence = memory.residence(pages);
  Pages resident, discarded, outdated;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (residence[i] == Residence::kResident) resident.push_back(pages[i]);
    if (residence[i] == Residence::kHole && table.tag(pages[i]) != page::Tag{})
      discarded.push_back(pages[i]);
  }
  std::ranges::merge(find_differing(memory, table, resident), discarded,
                     std::back_inserter(outdated));
  return outdated;
}

Task<Pages> sweep(const Memory& memory, const page::DigestTable& table, Priority priority,
                  Checkpoint checkpoint) {
  return sweep(memory, table, {~page::PageSet(table.size())}, priority, std::move(checkpoint));
}

Task<Pages> sweep(const Memory& memory, const page::DigestTable& table, Part part,
                  Priority priority, Checkpoint checkpoint) {
  if (!part.chunks) {
    co_await sweeping().run([&] { memory.look_at_mappings(); }, priority);
    part.chunks = (co_await UsedMemory::find(memory, table, sweeping(), priority)).chunks();
  }
  const page::PageSet& among = part.among;
  std::vector<PageRange>& chunks = *part.chunks;
  std::erase_if(chunks, [&](PageRange chunk) {
    return among.find_from(chunk.begin, chunk.end) == page::PageSet::npos;
  });
  const auto check = [&](size_t chunk, size_t) {
    Pages pages = numbers_in(chunks[chunk]);
    std::erase_if(pages, [&](PageNumber page) { return !among[page]; });
    return find_differing(memory, table, pages);
  };
  co_return co_await in_slices(chunks.size(), 1, check, priority, std::move(checkpoint));
}

Task<Pages> compare(const Memory& memory, const page::DigestTable& table, Pages pages,
                    Priority priority, Checkpoint checkpoint) {
  const auto check = [&](size_t begin, size_t end) {
    return find_differing(memory, table, std::span(pages).subspan(begin, end - begin));
  };
  co_return co_await in_slices(pages.size(), page::DigestTable::kPagesInChunk, check, priority,
                               std::move(checkpoint));
}

}  // namespace gangway::guest
