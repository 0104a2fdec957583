#include "transfer/wire.h"

#include <algorithm>
#include <bit>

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

std::vector<PageNumber> read_runs(const Runs& runs, size_t pages_in_guest, size_t max) {
  std::vector<PageNumber> pages;
  uint64_t next = 0;
  for (int i = 0; i + 1 < runs.size(); i += 2) {
    next += runs[i];
    const uint64_t end = next + runs[i + 1];
    if (end > pages_in_guest || pages.size() + runs[i + 1] > max) {
      throw Error(Error::kInvalid, "an offer names too many pages, or some outside the guest");
    }
    for (; next < end; ++next) pages.push_back(next);
  }
  return pages;
}

std::string write_bitmap(const IndexList& which) {
  std::string bitmap(which.empty() ? 0 : std::ranges::max(which) / 8 + 1, 0);
  for (const uint32_t i : which) bitmap[i / 8] = static_cast<char>(bitmap[i / 8] | 1 << i % 8);
  return bitmap;
}

IndexList read_bitmap(std::string_view bitmap, size_t size) {
  IndexList which;
  which.reserve(std::min(size, 8 * bitmap.size()));
  for (size_t at = 0; at < bitmap.size(); ++at) {
    for (uint8_t bits = bitmap[at]; bits != 0; bits &= bits - 1) {
      const size_t i = 8 * at + std::countr_zero(bits);
      if (i >= size) throw Error(Error::kInvalid, "a bitmap names a page that was not offered");
      which.push_back(i);
    }
  }
  return which;
}

std::string write_fingerprints(std::span<const page::Fingerprint> fingerprints,
                               size_t fingerprint_bytes) {
  std::string bytes;
  for (const page::Fingerprint& fingerprint : fingerprints) {
    bytes.append(reinterpret_cast<const char*>(&fingerprint),
                 std::min(fingerprint_bytes, sizeof fingerprint));
  }
  return bytes;
}

std::vector<page::Fingerprint> read_fingerprints(std::string_view bytes, size_t fingerprint_bytes,
                                                 size_t count,
                                                 const page::Fingerprinter& fingerprinter) {
  if (fingerprint_bytes > sizeof(page::Fingerprint) || bytes.size() != count * fingerprint_bytes) {
    throw Error(Error::kInvalid, "an offer's fingerprints do not match its pages");
  }
  std::vector<page::Fingerprint> fingerprints(count);
  for (size_t i = 0; i < count; ++i) {
    std::memcpy(&fingerprints[i], bytes.data() + i * fingerprint_bytes, fingerprint_bytes);
    fingerprints[i] = fingerprinter.completed(fingerprints[i]);
  }
  return fingerprints;
}

std::vector<PageNumber> all_but(std::span<const PageNumber> pages, const IndexList& except) {
  std::vector<PageNumber> rest;
  rest.reserve(pages.size());
  for (size_t i = 0; i < pages.size(); ++i) {
    if (!std::ranges::binary_search(except, i)) rest.push_back(pages[i]);
  }
  return rest;
}

}  // namespace gangway::transfer
