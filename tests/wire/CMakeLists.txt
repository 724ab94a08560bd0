rangefs_add_test(wire rangefs_wire)
