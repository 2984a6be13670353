// Keeps some of the process's descriptors from sites, for its disk and its links to other hubs.
#pragma once

#include <cstddef>
#include <string>

namespace headwater {

// How many are kept: the highest quarter of those that the process may open, or at most 4,096.
std::size_t ReservedDescriptors();

// The kernel gives out the lowest free number, so a reserved one means that all others are in use.
bool IsReserved(int descriptor);

// Records that a site was turned away for want of descriptors, and returns the reason to give it.
std::string NoteDescriptorShortage();
// That reason, if it was given lately. Otherwise empty.
std::string DescriptorShortage();

}  // namespace headwater
