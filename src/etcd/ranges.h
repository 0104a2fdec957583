// Reads ranges of keys from one member of the store, and checks their records. Loop only.
#pragma once

#include "etcd/gateway.h"
#include "etcd/witnesses.h"

namespace gangway::etcd {

inline constexpr const char* kRangePath = "/v3/kv/range";

// Keys as encode() gives them. As a key and as the end of a range, one zero byte means "the first"
// and "the last".
inline constexpr std::string_view kFirstKey = "AA==";
inline constexpr std::string_view kTilde = "fg==";

// The parts of etcd's JSON. A part that is absent is null, which iterates as empty.
std::string encode(std::string_view bytes);
const Json& part_of(const Json& object, const char* field);
Entry entry_from(const Json& pair);
Json range_of(std::string_view first, std::string_view end, int limit, Revision revision);

// Checks those of the sorted entries that have no checksum inside, against the checksums that the
// store kept apart at that revision (etcd/checksum.h). `ask` sends a request to kRangePath.
Task<> check_old_records(std::span<Entry> entries, Revision revision,
                         std::function<Task<Json>(std::string request)> ask);

Task<Page> read_page(Gateway& member, std::string request, Revision revision, Time deadline,
                     Gateway::Pace pace = nullptr);
// A damaged key may lie past the range that is loaded, and hides its record. With such a key, this
// page counts as damaged, even if another member has the same damage.
Task<Page> read_page_and_strays(Gateway& member, std::string request, Revision revision,
                                Time deadline, Gateway::Pace pace);
// Visits a whole range, a page at a time.
Task<> read_range(std::function<Task<Page>(std::string request)> ask, Json request,
                  std::function<void(Entry)> visit);

}  // namespace gangway::etcd
