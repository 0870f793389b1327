//! The part of libibverbs' binary interface that we use, loaded when it is first asked for.
//!
//! It is declared here because every crate that binds it needs cmake, libclang or its headers to
//! build. The test below has a C compiler compare each field and constant with those headers.

#![allow(unsafe_code)]

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::io;

use libloading::Library;

/// Something that the library allocates, and of which we read no field.
pub(super) type Opaque = *mut c_void;

/// Declares structs under their C names. One that ends in `..` is only the start of C's, so it must
/// be allocated by the library. Fields that start with `_` are never used.
macro_rules! structs {
    ($($name:ident { $($field:ident $(as $path:literal)?: $kind:ty,)* } $($rest:literal)?;)*) => {
        $(
            #[repr(C)]
            #[derive(Clone, Copy)]
            #[allow(non_camel_case_types, dead_code)]
            pub(super) struct $name { $(pub(super) $field: $kind,)* }

            impl Default for $name {
                fn default() -> Self {
                    // SAFETY: every field is made of integers, raw pointers and optional functions.
                    unsafe { std::mem::zeroed() }
                }
            }
        )*

        /// What C must find true of them.
        #[cfg(test)]
        fn claims_of_structs() -> Vec<String> {
            let mut claims = Vec::new();
            $(
                let name = stringify!($name);
                let is_whole = <[&str]>::is_empty(&[$($rest)?]);
                claims.extend(is_whole.then(|| format!("sizeof(struct {name}) == {}", size_of::<$name>())));
                $(
                    let (field, at) = ([$($path,)? stringify!($field)][0], std::mem::offset_of!($name, $field));
                    if !field.starts_with('_') {
                        claims.push(format!("offsetof(struct {name}, {field}) == {at}"));
                        claims.push(format!("sizeof(((struct {name} *)0)->{field}) == {}", size_of::<$kind>()));
                    }
                )*
            )*
            claims
        }
    };
}

macro_rules! constants {
    ($($name:ident = $value:expr,)*) => {
        $(pub(super) const $name: u32 = $value;)*

        #[cfg(test)]
        fn claims_of_constants() -> Vec<String> {
            vec![$(format!("{} == {}", stringify!($name), $name)),*]
        }
    };
}

macro_rules! functions {
    ($($name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub(super) struct Api {
            $(pub(super) $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
            _library: Library,
        }

        impl Api {
            pub(super) fn load() -> io::Result<Self> {
                // SAFETY: the library's initialisers need nothing of us. Each function has the type
                // that its header gives it, and is kept together with the library.
                let load = || unsafe {
                    let library = Library::new("libibverbs.so.1")?;
                    Ok(Self { $($name: *library.get(stringify!($name).as_bytes())?,)* _library: library })
                };
                load().map_err(|error: libloading::Error| {
                    io::Error::other(format!(
                        "{error}: install rdma-core 32 or later (on Debian, libibverbs1 and ibverbs-providers)"
                    ))
                })
            }
        }
    };
}

functions! {
    ibv_get_device_list(*mut c_int) -> *mut Opaque;
    ibv_free_device_list(*mut Opaque);
    ibv_get_device_name(Opaque) -> *const c_char;
    ibv_open_device(Opaque) -> *mut ibv_context;
    ibv_close_device(*mut ibv_context) -> c_int;
    ibv_query_port(*mut ibv_context, u8, *mut ibv_port_attr) -> c_int;
    _ibv_query_gid_ex(*mut ibv_context, u32, u32, *mut ibv_gid_entry, u32, usize) -> c_int;
    ibv_alloc_pd(*mut ibv_context) -> Opaque;
    ibv_dealloc_pd(Opaque) -> c_int;
    ibv_reg_mr_iova2(Opaque, *mut c_void, usize, u64, c_uint) -> *mut ibv_mr;
    ibv_dereg_mr(*mut ibv_mr) -> c_int;
    ibv_create_comp_channel(*mut ibv_context) -> *mut ibv_comp_channel;
    ibv_get_cq_event(*mut ibv_comp_channel, *mut Opaque, *mut Opaque) -> c_int;
    ibv_ack_cq_events(Opaque, c_uint);
    ibv_create_cq(*mut ibv_context, c_int, Opaque, *mut ibv_comp_channel, c_int) -> Opaque;
    ibv_destroy_cq(Opaque) -> c_int;
    ibv_create_qp(Opaque, *mut ibv_qp_init_attr) -> *mut ibv_qp;
    ibv_modify_qp(*mut ibv_qp, *mut ibv_qp_attr, c_int) -> c_int;
    ibv_destroy_qp(*mut ibv_qp) -> c_int;
    ibv_wc_status_str(u32) -> *const c_char;
}

type Post<Request> =
    Option<unsafe extern "C" fn(*mut ibv_qp, *mut Request, *mut *mut Request) -> c_int>;

structs! {
    ibv_context {
        _device: Opaque,
        _first_ops: [Opaque; 11],
        poll_cq as "ops.poll_cq": Option<unsafe extern "C" fn(Opaque, c_int, *mut ibv_wc) -> c_int>,
        req_notify_cq as "ops.req_notify_cq": Option<unsafe extern "C" fn(Opaque, c_int) -> c_int>,
        _more_ops: [Opaque; 12],
        post_send as "ops.post_send": Post<ibv_send_wr>,
        post_recv as "ops.post_recv": Post<ibv_recv_wr>,
    } "..";
    ibv_comp_channel { _context: Opaque, fd: c_int, } "..";
    ibv_mr { _before: [Opaque; 4], _handle: u32, lkey: u32, rkey: u32, } "..";
    ibv_qp { _before: [Opaque; 6], _handle: u32, qp_num: u32, } "..";
    // Later releases have added fields, which this call's first version does not write.
    ibv_port_attr {
        state: u32, _max_mtu: u32, active_mtu: u32, gid_tbl_len: c_int, _counts: [u32; 4],
        _pkey_tbl_len: u16, lid: u16, _rest: [u32; 16],
    } "..";
    ibv_gid_entry { gid: [u64; 2], _gid_index: u32, _port_num: u32, gid_type: u32, _ndev_ifindex: u32, };
    ibv_qp_cap { max_send_wr: u32, max_recv_wr: u32, max_send_sge: u32, max_recv_sge: u32, _max_inline_data: u32, };
    ibv_qp_init_attr {
        _qp_context: Opaque, send_cq: Opaque, recv_cq: Opaque, _srq: Opaque, cap: ibv_qp_cap,
        qp_type: u32, sq_sig_all: c_int,
    };
    ibv_global_route { dgid: [u64; 2], _flow_label: u32, sgid_index: u8, hop_limit: u8, _traffic_class: u8, };
    ibv_ah_attr { grh: ibv_global_route, dlid: u16, _rates: [u8; 3], is_global: u8, port_num: u8, };
    ibv_qp_attr {
        qp_state: u32, _cur_qp_state: u32, path_mtu: u32, _path_mig_state: u32, _qkey: u32,
        rq_psn: u32, sq_psn: u32, dest_qp_num: u32, qp_access_flags: u32, _cap: ibv_qp_cap,
        ah_attr: ibv_ah_attr, _alt_ah_attr: ibv_ah_attr, _pkeys: [u16; 2], _atomics: [u8; 4],
        min_rnr_timer: u8, port_num: u8, timeout: u8, retry_cnt: u8, rnr_retry: u8,
        _alternate: [u8; 2], _rate_limit: u32,
    };
    ibv_sge { addr: u64, length: u32, lkey: u32, };
    ibv_send_wr {
        _wr_id: u64, _next: Opaque, sg_list: *mut ibv_sge, num_sge: c_int, opcode: u32,
        _send_flags: u32, imm_data: u32, remote_addr as "wr.rdma.remote_addr": u64,
        rkey as "wr.rdma.rkey": u32, _rest: [u64; 9],
    };
    ibv_recv_wr { wr_id: u64, _next: Opaque, _sg_list: Opaque, _num_sge: c_int, };
    ibv_wc { wr_id: u64, status: u32, _details: [u32; 3], imm_data: u32, _rest: [u32; 5], };
}

constants! {
    IBV_PORT_ACTIVE = 4,
    IBV_GID_TYPE_IB = 0,
    IBV_GID_TYPE_ROCE_V2 = 2,
    IBV_ACCESS_LOCAL_WRITE = 1,
    IBV_ACCESS_REMOTE_WRITE = 2,
    IBV_QPT_RC = 2,
    IBV_QPS_INIT = 1,
    IBV_QPS_RTR = 2,
    IBV_QPS_RTS = 3,
    IBV_QPS_ERR = 6,
    IBV_QP_STATE = 1,
    IBV_QP_ACCESS_FLAGS = 1 << 3,
    IBV_QP_PKEY_INDEX = 1 << 4,
    IBV_QP_PORT = 1 << 5,
    IBV_QP_AV = 1 << 7,
    IBV_QP_PATH_MTU = 1 << 8,
    IBV_QP_TIMEOUT = 1 << 9,
    IBV_QP_RETRY_CNT = 1 << 10,
    IBV_QP_RNR_RETRY = 1 << 11,
    IBV_QP_RQ_PSN = 1 << 12,
    IBV_QP_MAX_QP_RD_ATOMIC = 1 << 13,
    IBV_QP_MIN_RNR_TIMER = 1 << 15,
    IBV_QP_SQ_PSN = 1 << 16,
    IBV_QP_MAX_DEST_RD_ATOMIC = 1 << 17,
    IBV_QP_DEST_QPN = 1 << 20,
    IBV_WR_RDMA_WRITE = 0,
    IBV_WR_RDMA_WRITE_WITH_IMM = 1,
    IBV_WC_SUCCESS = 0,
    IBV_WC_WR_FLUSH_ERR = 5,
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    #[ignore = "it needs libibverbs' headers, which `cargo xtask test-rdma` fetches"]
    fn the_declarations_agree_with_the_headers() {
        let mut compiler = Command::new("cc");
        compiler.args(["-fsyntax-only", "-xc", "-"]).stdin(Stdio::piped());
        let mut compiler = compiler.spawn().unwrap();
        let mut source = compiler.stdin.take().unwrap();
        writeln!(source, "#include <stddef.h>\n#include <infiniband/verbs.h>").unwrap();
        for claim in [claims_of_structs(), claims_of_constants()].concat() {
            writeln!(source, "_Static_assert({claim}, \"{claim}\");").unwrap();
        }
        drop(source);
        assert!(compiler.wait().unwrap().success());
    }
}
