#pragma once

#include <gtest/gtest.h>
#include <zstd.h>

#include <nlohmann/json.hpp>
#include <set>

#include "guest/replay.h"
#include "guest/spec.h"

namespace lab {

using Json = nlohmann::json;
using Memory = std::vector<uint8_t>;

// A guest of 4,096 pages, unless `vms` says otherwise.
inline Spec spec_of(const std::string& name, const Json& vms = Json::object()) {
  Json json = {{"seed", 1},
               {"name", name},
               {"number", 7},
               {"vms", {{"name", "table"}, {"memory", 4096 * kPageSize}}},
               {"pools",
                {{"skewed", {{"size", 4096 * kPageSize}, {"skew", 1}}},
                 {"flat", {{"size", 4096 * kPageSize}, {"skew", 0}}},
                 {"small", {{"size", 512 * kPageSize}}}}}};
  json["vms"].update(vms);
  return parse_spec(json);
}

inline Memory memory_of(const Spec& spec, uint64_t writes = 0) {
  const Replay replay(spec, writes);
  Memory memory(spec.pages * kPageSize);
  for (uint32_t i = 0; i < spec.pages; ++i) replay.fill(i, Page(&memory[i * kPageSize], kPageSize));
  return memory;
}

inline std::vector<std::string> pages_of(const Memory& memory) {
  std::vector<std::string> pages;
  for (auto at = memory.begin(); at != memory.end(); at += kPageSize) {
    pages.emplace_back(at, at + kPageSize);
  }
  return pages;
}

inline const std::string kZeroPage(kPageSize, 0);

inline std::set<std::string> distinct_pages(const Memory& memory) {
  const auto pages = pages_of(memory);
  std::set<std::string> distinct(pages.begin(), pages.end());
  distinct.erase(kZeroPage);
  return distinct;
}

inline double compressed(const Memory& memory, size_t pages = kBatchPages, int level = 1) {
  Memory out(ZSTD_compressBound(pages * kPageSize));
  double total = 0;
  for (size_t at = 0; at < memory.size(); at += pages * kPageSize) {
    const size_t size = std::min(pages * kPageSize, memory.size() - at);
    total += ZSTD_compress(out.data(), out.size(), &memory[at], size, level);
  }
  return total;
}

}  // namespace lab
