// Huge pages that the kernel keeps in pools, as for hugetlbfs. The calls block.
#pragma once

#include <pugixml.hpp>

#include "base/page_pools.h"
#include "guest/process/process.h"

namespace gangway::libvirt {

PagePools huge_pages_of(const guest::Process& qemu);
// Those that a <domain> asks for. Pages of its host's default size have the size 0.
PagePools huge_pages_of(pugi::xml_node domain);

// The huge pages that no process has, and all memory outside their pools. Empty without such a
// pool.
PagePools free_page_pools();

// For the needs `huge` and `pool`, as Needs::why_unmet(). The plan says whether enough are free.
std::string why_no_huge_pages(uint64_t page_bytes, uint64_t bytes);

}  // namespace gangway::libvirt
