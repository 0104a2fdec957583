#include "transfer/wire.h"

#include <algorithm>

#include "base/error.h"

namespace gangway::transfer {

void write_runs(std::span<const PageNumber> ascending, Runs& runs) {
  PageNumber next = 0;
  for (const PageNumber page : ascending) {
    if (runs.empty() || page != next) {
      runs.Add(page - next);
      runs.Add(0);
    }
    ++runs[runs.size() - 1];
    next = page + 1;
  }
}

std::vector<PageNumber> read_runs(const Runs& runs, size_t pages_in_guest, size_t most) {
  std::vector<PageNumber> pages;
  uint64_t next = 0;
  for (int i = 0; i + 1 < runs.size(); i += 2) {
    next += runs[i];
    const uint64_t end = next + runs[i + 1];
    if (end > pages_in_guest || pages.size() + runs[i + 1] > most) {
      throw Error(Error::kInvalid, "an offer names too many pages, or some outside the guest");
    }
    for (; next < end; ++next) pages.push_back(next);
  }
  return pages;
}

std::string write_bitmap(const IndexList& which) {
  std::string bitmap;
  for (const uint32_t i : which) {
    bitmap.resize(std::max<size_t>(bitmap.size(), i / 8 + 1));
    bitmap[i / 8] = static_cast<char>(bitmap[i / 8] | 1 << i % 8);
  }
  return bitmap;
}

IndexList read_bitmap(std::string_view bitmap, size_t size) {
  IndexList which;
  for (size_t i = 0; i < bitmap.size() * 8; ++i) {
    if ((bitmap[i / 8] >> i % 8 & 1) == 0) continue;
    if (i >= size) throw Error(Error::kInvalid, "a bitmap names a page that was not offered");
    which.push_back(i);
  }
  return which;
}

std::string write_names(std::span<const page::Name> names, size_t name_bytes) {
  std::string bytes;
  for (const page::Name& name : names) {
    bytes.append(reinterpret_cast<const char*>(&name), std::min(name_bytes, sizeof name));
  }
  return bytes;
}

std::vector<page::Name> read_names(std::string_view bytes, size_t name_bytes, size_t count,
                                   const page::Namer& namer) {
  if (name_bytes > sizeof(page::Name) || bytes.size() != count * name_bytes) {
    throw Error(Error::kInvalid, "an offer's names do not match its pages");
  }
  std::vector<page::Name> names(count);
  for (size_t i = 0; i < count; ++i) {
    std::memcpy(&names[i], bytes.data() + i * name_bytes, name_bytes);
    names[i] = namer.completed(names[i]);
  }
  return names;
}

std::vector<PageNumber> all_but(std::span<const PageNumber> pages, const IndexList& except) {
  std::vector<PageNumber> rest;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (!std::ranges::binary_search(except, i)) rest.push_back(pages[i]);
  }
  return rest;
}

}  // namespace gangway::transfer
