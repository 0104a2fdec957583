#include "libvirt/checks/huge_pages.h"

#include <unistd.h>

#include <fstream>

#include "base/error.h"

namespace gangway::libvirt {
namespace {

constexpr char kPools[] = "/sys/kernel/mm/hugepages";
constexpr std::string_view kPoolPrefix = "hugepages-";

int64_t bytes_in_pool(uint64_t page_bytes, const char* counter) {
  int64_t pages = 0;
  std::ifstream(
      fmt::format("{}/{}{}kB/{}_hugepages", kPools, kPoolPrefix, page_bytes / kKiB, counter)) >>
      pages;
  return pages * static_cast<int64_t>(page_bytes);
}

}  // namespace

PagePools huge_pages_of(const guest::Process& qemu) {
  PagePools used;
  std::ifstream words(fmt::format("/proc/{}/smaps", qemu.pid()));
  uint64_t kib = 0, page_kib = 0;
  for (std::string word; words >> word;) {
    if (word == "Size:") words >> kib;
    if (word == "KernelPageSize:" && words >> page_kib && page_kib * kKiB > kPageSize)
      used.bytes[page_kib * kKiB] += static_cast<int64_t>(kib * kKiB);
  }
  return used;
}

PagePools free_page_pools() {
  PagePools pools;
  int64_t ordinary = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  std::error_code none;
  for (const Path& pool : std::filesystem::directory_iterator(kPools, none)) {
    const uint64_t size = std::stoull(pool.filename().native().substr(kPoolPrefix.size())) * kKiB;
    const int64_t all = bytes_in_pool(size, "nr");
    if (all > 0) pools.bytes[size] = bytes_in_pool(size, "free") - bytes_in_pool(size, "resv");
    ordinary -= all;
  }
  if (!pools.bytes.empty()) pools.bytes[kPageSize] = ordinary;
  return pools;
}

std::string why_no_huge_pages(uint64_t page_bytes, uint64_t bytes) {
  const uint64_t all = bytes_in_pool(page_bytes, "nr");
  if (all >= bytes) return "";
  return fmt::format("has {} in huge pages of {}, and it needs {}", format_bytes(all),
                     format_bytes(page_bytes), format_bytes(bytes));
}

}  // namespace gangway::libvirt
