// Huge pages that the kernel keeps in pools, as for hugetlbfs. The calls block.
#pragma once

#include "base/page_pools.h"
#include "guest/process/process.h"

namespace gangway::libvirt {

PagePools huge_pages_of(const guest::Process& qemu);

// The huge pages that no process has, and all memory outside their pools. Empty without such a
// pool.
PagePools free_page_pools();

// For the need `huge`, as Needs::why_unmet(). Whether enough of them are free is the plan's to say.
std::string why_no_huge_pages(uint64_t page_bytes, uint64_t bytes);

}  // namespace gangway::libvirt
