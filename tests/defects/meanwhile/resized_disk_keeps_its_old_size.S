.intel_syntax noprefix
.code16
xor ax,ax; mov ds,ax; mov es,ax; mov ss,ax; mov sp,0x7000; cld
mov di,0x500; mov cx,8; rep stosw
mov di,0x8000; mov cx,0x2000; rep stosw
mov eax,0x80004010; mov dx,0xcf8; out dx,eax; mov dl,0xfc; in ax,dx; and al,0xfc; mov bp,ax
lea dx,[bp+18]; mov al,0; out dx,al; mov al,3; out dx,al
lea dx,[bp+14]; mov ax,2; out dx,ax
lea dx,[bp+8]; mov eax,8; out dx,eax
lea dx,[bp+18]; mov al,7; out dx,al
mov word ptr [0x8000],0xb000; mov byte ptr [0x8008],51; mov dword ptr [0x800c],0x10001
mov word ptr [0x801e],2; mov byte ptr [0x802c],2
mov byte ptr [0x9000],1
mov byte ptr [0xb000],1
cap:
mov word ptr [0x8010],0xb100; mov word ptr [0x8018],108; mov byte ptr [0x801c],3
mov word ptr [0x8020],0xb200; mov word ptr [0x8028],8
mov byte ptr [0xb013],0x25; mov dword ptr [0xb015],0; mov byte ptr [0xb01b],0
call go; jnz cap
mov eax,[0xb200]; mov [0xb015],eax; bswap eax; mov [0x500],eax
mov word ptr [0x8010],0xb200; mov word ptr [0x8018],512; mov byte ptr [0x801c],1
mov word ptr [0x8020],0xb100; mov word ptr [0x8028],108
mov byte ptr [0xb013],0x2a; mov byte ptr [0xb01b],1
wr:
call go; jnz bad
inc dword ptr [0x504]; jmp wr
bad:
cmp byte ptr [0xb10e],6; je cap
inc dword ptr [0x508]; mov al,[0xb118]; mov [0x50c],al; jmp wr
go:
sti; hlt
inc word ptr [0x9002]; lea dx,[bp+16]; mov ax,2; out dx,ax
mov ax,[0x9002]
w: cmp ax,[0xa002]; jne w
cmp word ptr [0xb10a],0
ret
