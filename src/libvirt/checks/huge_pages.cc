#include "libvirt/checks/huge_pages.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/error.h"
#include "libvirt/checks/unplugged.h"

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

uint64_t default_page_bytes() {
  std::ifstream words("/proc/meminfo");
  uint64_t kib = 0;
  for (std::string word; words >> word;) {
    if (word == "Hugepagesize:") words >> kib;
  }
  return kib * kKiB;
}

// libvirt prints a set as "0-3,5".
bool has_cell(const char* nodeset, unsigned cell) {
  std::istringstream text(nodeset);
  for (unsigned first = 0; text >> first; text.ignore()) {
    unsigned last = first;
    if (text.peek() == '-') text.ignore() >> last;
    if (first <= cell && cell <= last) return true;
  }
  return false;
}

}  // namespace

// libvirt prints every size in KiB.
PagePools huge_pages_of(pugi::xml_node domain) {
  const pugi::xml_node sizes = domain.child("memoryBacking").child("hugepages");
  PagePools pools;
  const auto add = [&](uint64_t page_kib, int64_t kib) {
    if (page_kib * kKiB != kPageSize) pools.bytes[page_kib * kKiB] += kib * int64_t{kKiB};
  };
  const auto add_to_cell = [&](unsigned cell, int64_t kib) {
    pugi::xml_node page = sizes.find_child(
        [&](pugi::xml_node each) { return has_cell(each.attribute("nodeset").value(), cell); });
    if (!page) page = sizes.select_node("page[not(@nodeset)]").node();
    if (page || (sizes && !sizes.child("page"))) add(page.attribute("size").as_ullong(), kib);
  };
  const pugi::xpath_node_set cells = domain.select_nodes("cpu/numa/cell");
  if (cells.empty()) add_to_cell(0, domain.child("memory").text().as_llong());
  for (const pugi::xpath_node& cell : cells)
    add_to_cell(cell.node().attribute("id").as_uint(), cell.node().attribute("memory").as_llong());
  for (const pugi::xml_node device : domain.child("devices").children("memory")) {
    const pugi::xml_node target = device.child("target");
    const int64_t kib = target.child("size").text().as_llong() - unplugged_kib_of(device);
    if (const pugi::xml_node own = device.child("source").child("pagesize")) {
      add(own.text().as_ullong(), kib);
    } else if (!cells.empty()) {
      add_to_cell(target.child("node").text().as_uint(), kib);
    }
  }
  return pools;
}

// A mapping without a reservation ("nr"), as virtio-mem's, takes only the pages that it uses.
PagePools huge_pages_of(const guest::Process& qemu) {
  PagePools used;
  std::ifstream words(fmt::format("/proc/{}/smaps", qemu.pid()));
  int64_t kib = 0, page_kib = 0, mapped_kib = 0;
  for (std::string word; words >> word;) {
    if (word == "Size:" && words >> kib) mapped_kib = 0;
    if (word == "KernelPageSize:") words >> page_kib;
    if (int64_t some = 0; word.ends_with("_Hugetlb:") && words >> some) mapped_kib += some;
    if (word == "VmFlags:" && std::getline(words, word) && page_kib * kKiB > kPageSize) {
      const bool is_reserved = word.find(" nr") == std::string::npos;
      used.bytes[page_kib * kKiB] += (is_reserved ? kib : mapped_kib) * int64_t{kKiB};
    }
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
  if (page_bytes == 0) page_bytes = default_page_bytes();
  const uint64_t all = bytes_in_pool(page_bytes, "nr");
  if (all >= bytes) return "";
  return fmt::format("has {} in huge pages of {}, and it needs {}", format_bytes(all),
                     format_bytes(page_bytes), format_bytes(bytes));
}

}  // namespace gangway::libvirt
