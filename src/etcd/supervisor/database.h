// As much of the database of a stopped etcd, a bbolt file, as a recovery must know. Both calls read
// all of it, and block.
#pragma once

#include "base/file.h"

namespace gangway::etcd {

// Whether it is there, and each of its trees can be followed to every leaf. Records may still be
// damaged.
bool has_whole_database(const Path& etcd_data);

// A checksum of the latest record with its revision, which tells one backup from another. It is 0
// if there is no record, or the database is not whole.
uint32_t latest_record_of(const Path& etcd_data);

}  // namespace gangway::etcd
