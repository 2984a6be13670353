// Names let `top -H` and `perf` say which part of a process uses its cores.
#pragma once

#include <pthread.h>

namespace headwater {

// At most 15 characters. Threads that this one starts inherit the name.
inline void NameThisThread(const char* name) { ::pthread_setname_np(::pthread_self(), name); }

}  // namespace headwater
