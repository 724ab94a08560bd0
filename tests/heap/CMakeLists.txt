# Sanitizers replace the allocator that has the reserve.
if(NOT RANGEFS_SANITIZERS)
  rangefs_add_test(heap rangefs_heap)
endif()
